# Backups go on serving once they are shown to be old

**How it showed.** A range moved from A, B and C to D, E and F. The first three were then put back to before the move, and all six were started after a reboot. Whenever A, B and C met each other first, they served the old value while D, E and F
served the new one, and neither side stopped (P3, P12, P51). If the later three had started first, all six became one cluster.

**The cause.** Until they meet another node, three such disks [look like a power cut](../decisions/undecidable-disks.md#x1-two-restored-disks), so their ranges record the restart. Evidence that a disk is old was weighed only until then.
The later side kept them out and logged a warning, and nothing told them to stop.

**Two attempts fell short.** The first looked for proof only in a vetting, but a peer is not vetted if it is known already, or if its copy runs on this side. The second weighed one peer's proof whole, before any of it was heard, and had the node exit.
It missed proof that came in parts, or as gossip: once news had been heard, nothing said whether it came before or after the ranges went on. It also [stopped clusters that had lost nothing](bug-restored-cluster-exits.md).

**The fix.** Record the step, and not the order of the news. When a quorum would not stand without unrecorded disks, whoever counts it notes in each such store's record where that disk ended (`raftgroup/count.go`, `membership/outdated.go`).
A trust is mistaken if the store was heard to get further. Two mistaken stores, or one that was counted beside a voter that was gone or known to be old, are just what would have made the range wait had the news come first.
Every node that knows of them refuses all requests, until `seam init --force` on any one marks those trusts as forgiven.

Trusts, counts and words only grow, so every order of news gives one verdict. A node keeps the counts of a peer that it keeps out. A single restore is recorded by the other two voters and is never taken for sound, so restores in turn add up to nothing.
No reboot or power cut leaves a disk below a count that was heard. The exit, its use of `FENCED` and the weighing of what a side already knew are gone.

**The tests** are in `internal/node/outdated_test.go` and `membership/outdated_test.go`. The mutants are `outdated-backups-stop`, `trust-is-noted` and `sole-trust`.

**What it cost.** Two old disks are now enough, where three were needed, and the whole cluster refuses, not only their ranges. The two need not have been trusted by one range, or at one time: to keep that would cost a note for each pair of stores.
A store's record, in `PEERS` and in gossip, grows by some 15 bytes for each power cut. A copy of a cluster that is run on purpose needs a word if it can reach its originals.

**What is left.**

- The backups serve until the proof reaches them. Until then they look like a power cut.
- If the originals were copied while they were off, and rebooted too, the two lines part at the same count. A copy that is run on purpose then has the same disks and messages as its originals, so neither side may stop.

## Changed tests

- `TestCopyOfAWholeClusterStaysApart` first required the copies to go on serving after they had met their originals, which is this bug, and then required them to exit. Each must now report that it is outdated, and they must serve their own data after a word.
  They stay up and connected throughout, so the originals face them for longer than before.
- `TestBackupsStopServingOnceTheyAreShownToBeOld` required an exit, and a folder that would not start. It requires a refusal, also after a power cut with the witness away, and the old data after a word.
- The two expected failures wait for the refusal where they slept. The first required the partial witness and the backups to become whole, which was the wrong answer's first half; all four must now refuse.
- `TestOnlyBackupsThatPassedForSoundAreOutdated` follows the new rule, and tries twenty orders of news. Two backups are now outdated, and so is a sound disk that runs with them.

## A second reader

A leader could take the only note of a trust with it. That is [fixed](bug-trust-dies-with-its-leader.md).

No honest fault was found that makes a cluster refuse. A count is told only after its sync, so no reboot leaves a disk below one. `TestSingleRestoresAndPowerCutsNeedNoOperator` restores each voter in turn, with the proof held back, and then cuts the power.
The notes are never dropped. There is at most one for each incarnation and point of restore, so they grow as the line in a tenure does, which has room for some 30,000 reboots.

The four changed tests are **as strict**, but for one thing: an exit also ruled out writes, and the refusal was tried only with a read. `expectRefusal` now tries both.
`TestRestoresInTurnDoNotStopACluster` puts two disks back together, which the runbook forbids, so it may require a refusal. The test above is the one for restores that are really in turn.
