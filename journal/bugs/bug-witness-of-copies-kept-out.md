# The newest disks keep out a rebooted node that last heard their copies

**This is open**, as `witness-of-copies-kept-out`.

**How it showed.** A tester who attacked [the fixes for old disks](bug-newest-disks-seemed-old.md), on real processes, started two of three nodes on old copies, which waited beside the third. All three machines were then rebooted.
The two started on their newest disks, and the third two seconds later. Every range stayed unavailable, three times of three (P11, P44, P62). No answer was wrong, and the bug is older than those fixes.
The advice that is given misleads: status calls the third node silent and mentions `seam node remove --force`, and the logs of the two newest disks mention an empty folder. Either could lose data.

**The cause.** The third node's list of peers has the copies as the holders of both stores. After a reboot it is a new incarnation, so it is vetted (`Protocol.Vet`). Each tenure of a copy that it would bring is a claim
that the store has no other process. Each of the two nodes puts that claim to the other, which refutes it by answering. So neither admits the third, and it never hears of the newer tenures.
The exception for restored disks does not apply, since no range has taken the copies in. A third node whose process has only restarted is known, and is not vetted.

**Why it is not fixed.** No fix was tried. These were considered.

| option | why not |
| --- | --- |
| Drop the claims if no quorum has relied on the copies | A backup of the third node looks like a reboot. Three backups that run together, and have yet to commit, would then be admitted. The claims are what keeps them out. |
| Let a node that is kept out hear the newer tenures | It would believe the other side of what may be a real fork, and could carry each side's news to the other. |

A fix must show that the copies have ended, and their silence does not show that.

**What ends it.** A stopped node refutes nothing. So the operator stops one of the two, waits until the other has admitted the third, and starts it again, as [the runbook](../../docs/runbooks.md#a-node-was-started-on-an-old-disk) says.
That worked four times of four on real processes, and eight of eight within one process, whichever of the two was stopped. The third was admitted in about a second, and every key had its last value.
The step sets a check against forks aside, so it is only for copies that are stopped and never served.

**The test.** `TestNewestDisksAdmitARebootedNodeThatLastHeardTheirCopies` is the expected failure.
