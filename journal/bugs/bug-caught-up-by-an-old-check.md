# A follower counted as caught up just after its return

**Who found it.** The independent test of the core saw `/readyz` pass up to 2.3 s before its probe could read from each of the node's replicas. This was found by reading, from that lead.

**How it showed.** In a test of one Raft group, a follower that lacked 128 entries counted as caught up. That lasted until the leader's next check, at most 100 ms later. But a node that hears it once never asks that range again, and so could be ready early.

**The cause.** A follower is caught up if it has all that the log held at the last check. The checks skipped a follower that was silent, so on its return that meant the log as it was when the follower left.

**The fix.** Each check notes the log's end for a silent follower too. It costs nothing.

**The lead itself** needs no bug to explain it. A node is ready once it has *logged* its ranges' entries, which is all that a majority needs of it when the next node stops.
The probe's reads also need them applied, and a returning node paces that. It refuses such reads meanwhile, and another replica answers.

**The test** is `TestFollowerThatWasLeftBehindIsNotCaughtUpByWhatItLackedThen`.
