# Backups go on serving once they are shown to be old

**How it showed.** A range moved from A, B and C to D, E and F. The first three were then put back to before the move, and all six were started after a reboot. Whenever A, B and C met each other first, they served the old value while D, E and F
served the new one, and neither side stopped (P3, P12, P51). If the later three had started first, all six became one cluster.

**The cause.** Until they meet another node, three such disks [look like a power cut](undecidable-disks.md#x1-two-restored-disks), so their ranges record the restart. Evidence that a disk is old was weighed only until then.
The later side kept them out and logged a warning, and nothing told them to stop.

**A first attempt failed.** It looked for proof only in a vetting. But a peer is not vetted if it is known already, or if its copy runs on this side. And each of the three heard of its own store in a greeting, and passed that on, so no
later meeting brought three that were new. Counting disks that were known to be old would have stopped a sound cluster, whose nodes were restored one at a time while another was away.

**The fix.** The proof is weighed whole, and before any of it is heard (`membership/outdated.go`). A node that is told that its own disk is old first asks that peer for all its endings. If those show three old disks, of which this side knew at most one
and accepted none, the node writes `FENCED` and exits, as after a recovery that left it behind. So does a node that joined among the backups. It passes nothing on, so the others judge as it did.

The proof is a higher count of syncs in an incarnation that both lines share, which no reboot or power cut can give. A node whose own disk is sound, and known to the peer, never stops. A recovered cluster has another lineage, and is not judged.

**The tests** are `TestBackupsStopServingOnceTheyAreShownToBeOld` and `TestOnlyBackupsThatPassedForSoundAreOutdated`. The mutant is `outdated-backups-stop`.

**What it cost.** A copy of a cluster that is run on purpose exits if it can reach its originals. So does a cluster that was put back across a reboot, and so was never asked for a word, when a node that was not put back returns.
The node has no status then: its log, and its refusal to start, say what to do. A restored node believes what a peer knows of it only once it can dial that peer. `FENCED` may now hold an empty lineage. Nothing that is sent has changed.

**What is left.**

- The backups serve until they meet such a peer, each for itself. Until then they look like a power cut.
- If the originals were copied while they were off, and rebooted too, the two lines part at the same count. A copy that is run on purpose then has the same disks and messages as its originals, so neither side may stop.
- A peer that has heard only two of them get further admits them, as [two restored disks](undecidable-disks.md#x1-two-restored-disks) whose news came late. They then count as known, and no later proof stops them.
  Nor does proof that comes as gossip, through a node that both sides admit.

## Changed tests

`TestCopyOfAWholeClusterStaysApart` required the copies to go on serving after they had met their originals, which is this bug. It now requires each to exit, at both meetings, and to serve its own data again once it is unfenced and kept apart.
It first waits until the originals have heard each other go on. What it requires of the originals is the same.

The expected failure is now an ordinary test. It waits for each backup to exit where it slept, and has a second case, in which the backups know the fourth node.

## A second reader

**Wrong answers remain.** Both cases of the last item under "What is left" were reproduced, and are expected failures under the old name: `TestBackupsStopServingThoughAPeerThatHeardOnlyTwoCameFirst` and
`TestBackupsStopServingThoughTheProofComesAsGossip`. No fix was tried. Once the news has been heard, nothing records whether it came before or after the ranges went on, and that is what would tell them from restores that were made in turn.

**The fix can stop the only cluster that serves.** That is [a new known issue](bug-restored-cluster-exits.md). Kills, power cuts and reboots alone cannot, by reading: they leave no disk below a count that was heard.
A cluster that was put back without a reboot is spared by its sync counters. A stray copy at a new address refuses to start while its original answers.

**The changed test** is as strict about the originals, and stricter about the copies, whose old expectation was the bug. It no longer has the originals face copies that stay up after they have met.
Its new wait gives the originals the proof, so it also leaves out copies that nobody has heard to be old. No mutant rested on it.
