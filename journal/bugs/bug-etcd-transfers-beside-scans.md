# In a crowd of scans, few transfers through the etcd API succeed

This bug is open.

**Found by** [the check of the promises on 306 servers](../decisions/crowded-ranges.md). It is the known issue `etcd-transfers-beside-scans`.

**How it shows.** Three nodes have the callers of 300, and links of 6 ms, while ranges split and merge. Of 1,058 etcd transfers among 24 balances, 82 were made, 969 failed their compares, and 7 got no answer.
It takes the crowd and the slow links. With the usual callers, a storm of splits and pauses made 196 of 254.

**The cause.** Such a transfer reads two balances, and then writes if they are unchanged. Scans and transactions [take turns](bug-crowded-scans-and-transactions.md) on crowded ranges, so each of its two calls takes over half a second.
The Go client's transfers need no compare, and meanwhile change each balance several times. So the declines are true, and only far shorter turns would help.

**Two attempts failed.** Each had some scans take locks in the coordinator's batch, in place of fences. These are single runs of 20 s.

| | median of a read of several keys, ms | of the transfer, ms | made |
| --- | --- | --- | --- |
| as it is | 694 | 547 | 82 of 1,058 |
| a scan takes locks after one failed attempt | 591 | 461 | 109 of 1,080 |
| a read of several keys takes locks at once | 261 | 345 | 85 of 1,159 |

**The test** is `TestCrowdOfScansLeavesEtcdTransfersTheirTime`, which is expected to fail.
