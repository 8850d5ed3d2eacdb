# A following backup stood still after a range was lost

**Found by** outside tests of recovery and of the operator's tools.

| how it showed | the cause | the fix | the test |
| --- | --- | --- | --- |
| Two of five nodes died amid a round. No partial manifest followed, and the pin stood still. | One replica that had closed the round's time made a range count as present, but a copy needs two that agree. Each retry had the same time. | A probe asks two voters, as the copy does. A copy that lasts eight seconds probes what it has yet to read, keeps what it has, and leaves holes. | `TestFollowingGoesOnIfARangeIsLostAmidARound` |
| A data file of a partial backup was lost. Once the ranges were back, the job failed from node to node for two hours. | The missing file was taken for trouble with the place, and not for a loss. | It is a loss, unless the node lacks the place, and so a full backup follows. | `TestFollowingBeginsAgainOnceAPartialBackupHasLostAFile` |
