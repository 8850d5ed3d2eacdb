# The newest disks seemed old, once their copies had run

**How it showed.** A tester of the operator's tools, on real processes, started two of three nodes on old copies by mistake, and then on their newest disks, as `seam status` says to. Every range that the third node led
stayed unavailable for good, and status called the newest disks old (P11, P53, P62). No answer was wrong. Only `seam init --force` ended the wait.

**The cause.** The third node logged a record of the copies' incarnations, which could not commit. A disk is judged by every record of its store that is applied or logged, and the newest disks held nothing of the copies' incarnations.
So they were two forgetful voters.

**The fix.** A leader logs no record of a disk that is known to be old while the voters that answer could not commit (`Group.recordable`). It looks again whenever a member's health changes, and at each reconciliation.

| other options | why not |
| --- | --- |
| Judge only by applied records | A and B reboot, and C logs their record. It commits unknown to C, and A and B commit a write alone. Both are then restored to the moment of the reboot. Only the logged record shows that. |
| Pass over a logged record of a disk that is known to be old | The proof may have come after the record committed, and the copies went on. |
| Have the leader drop its record | The copies have logged it too, and Raft lets no leader take an entry back. |

**Why no disk that has forgotten can count by this.** Nothing changes in how words are counted or disks are judged. The leader only makes a proposal later, or never.

- No rule asks that a record be proposed at any time. A leader that is slow, or has not yet heard the store's heartbeat, leaves the same log. So every history that can happen now could happen before.
  In [the model](../decisions/recovery-model.md) a record is a move that a leader may always put off, so its searches cover this, and it needed no change.
- A disk counts in full only once its record is applied, so one that is never recorded never does. It counts in a wide quorum only as `credible` allows, which reads no record of that disk's own incarnation.
- A logged record matters to later disks because it may have committed. One that was never logged has not. If another leader logs it, that leader and its followers judge by it as before.
- What showed the copy to be old is in membership's record of the store, and stays there. A second old disk is still judged against the applied incarnation.

**The tests.** `TestRangeGoesOnOnceOldDisksGiveWayToTheNewest` failed three times of three without the fix. `TestDisksAreJudgedByARecordThatIsOnlyLogged` rules out the first option above.
The mutants are `no-record-of-a-hopeless-disk` and `judged-by-a-logged-record`. The tester's script passed three times of three. The work also found [a lost write](bug-old-disk-excused-by-its-successor.md).

**What it cost.** Nothing that is stored or sent has changed. A record that is put off could not have committed meanwhile.

**What is left.**

- A copy is still logged if the other two voters seem able to make up for it, or if nothing shows it to be old. From then on its store's newest disk counts as forgetful, as it must. The others make up for one such disk.
- **`copy-outran-the-newest-disk` was [fixed later](bug-copy-outran-the-newest-disk.md).** A copy takes over its machine's sync counter. If it makes more syncs than it was behind by, the newest disk is behind the counter, and is marked as old for good.
  On real processes a waiting copy made a few syncs and no more, so this took a copy that lacked one write. A copy that some range has taken in goes on syncing, and gets there whatever its age.
  The counter cannot just be ignored for another incarnation: when every folder is put back, it is the only proof that a later incarnation acknowledged writes. It would have to keep the first incarnation's count, and also whether
  the copy's word has ever counted, which the copy does not know. The counter [now keeps the first](bug-old-copy-lowered-the-counter.md), but not the second. A reboot before the newest disk is started avoids the wait, but it erases the proof against other copies, so it is no longer advised.

**The attack.** A tester who did not write the fix made 16 runs with quick reboots, power cuts and restored disks on real processes, and lost no key. The same tester found two older bugs, [a lowered counter](bug-old-copy-lowered-the-counter.md) and [a node that is kept out](bug-witness-of-copies-kept-out.md).
