# The newest disks keep out a rebooted node that last heard their copies

**How it showed.** A tester who attacked [the fixes for old disks](bug-newest-disks-seemed-old.md), on real processes, started two of three nodes on old copies, which waited beside the third. All three machines were then rebooted.
The two started on their newest disks, and the third two seconds later. Every range stayed unavailable, three times of three (P11, P44, P62). No answer was wrong, and the bug is older than those fixes.
The advice that is given misleads: status calls the third node silent and mentions `seam node remove --force`, and the logs of the two newest disks mention an empty folder. Either could lose data.

**The cause.** The third node's list of peers has the copies as the holders of both stores. After a reboot it is a new incarnation, so it is vetted (`Protocol.Vet`). Each tenure of a copy that it would bring is a claim
that the store has no other process. Each of the two nodes puts that claim to the other, which refutes it by answering. So neither admits the third, and it never hears of the newer tenures.
The exception for restored disks does not apply, since no range has taken the copies in. A third node whose process has only restarted is known, and is not vetted.

**The fix.** These were considered, and rejected.

| option | why not |
| --- | --- |
| Drop the claims if no quorum has relied on the copies | A backup of the third node looks like a reboot. Three backups that run together, and have yet to commit, would then be admitted. The claims are what keeps them out. |
| Let a node that is kept out hear the newer tenures | It would believe the other side of what may be a real fork, and could carry each side's news to the other. |

A fix must show that the copies have ended, and their silence does not show that. Their addresses do. So a claim is waived if all of these hold (`Record.displaced`).

- The peer is an heir, and notes no quorum that relied on an unrecorded disk.
- The peer's own side knew the copy to be old, so took nothing from it on trust.
- The store's holder has more of the incarnation that they share, and has the address at which the peer knew the copy.

The peer is then admitted, as it would have been had only its process restarted. It still counts as rebooted. [The model](../decisions/recovery-model.md) admits every process, so its searches cover this.

**The cost.** Endings carry addresses. Those of an earlier build have none, and are judged as before.

**What is left.** If the copies ran at other addresses, the two see the same whether those have stopped or are out of their reach. So that still takes an operator. A stopped node refutes nothing. So the operator stops one of the two, waits until the other has admitted the third, and starts it again, as [the runbook](../../docs/runbooks.md#a-node-was-started-on-an-old-disk) says.
That worked four times of four on real processes, and eight of eight within one process, whichever of the two was stopped. The third was admitted in about a second, and every key had its last value.
The step sets a check against forks aside, so it is only for copies that are stopped and never served.

**The tests.** `TestNewestDisksAdmitARebootedNodeThatLastHeardTheirCopies` and `TestOnlyAKnownOldCopyWhoseAddressIsTakenCountsAsDisplaced`.
