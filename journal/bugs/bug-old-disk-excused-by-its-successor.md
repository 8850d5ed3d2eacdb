# An old disk counted once its store had another process

**How it showed.** It was found by reading, during the fix of [another bug](bug-newest-disks-seemed-old.md), and a test of whole nodes then lost an acknowledged write three times of three (P2, P9).
C led, and was deposed unawares. A and B acknowledged a write, and were both restored. They acknowledged C's entries, which rightly did not commit, as C knew both disks to be old.
A then rebooted, and C heard of that before it heard from the new process's replica. C committed its entries, and answered a current read without the write.

**The cause.** Only a store's present tenure is kept, and `Protocol.Descent` called any other incarnation unproven. So A's acknowledgement, which C still held, passed for a rebooted disk's, and left B as the one old disk that a wide quorum allows for.

**The fix.** An incarnation that does not hold its store's tenure is a rival, and its word makes no wide quorum. This only leaves words out, so it can let nothing commit that could not before.
A process is heard only while it holds the tenure, so no word is left out but that of a process which has been followed. Words that count in full are not looked at.

**The tests** are `TestOldDiskCountsNoMoreForHavingBeenFollowed` and `TestOldDiskIsNotExcusedByItsSuccessor`. The mutant is `followed-disk-is-not-excused`.

**What it cost.** If a store reboots twice before a range has recorded it, a wide quorum needs the word of its last process, where that of the one before would have done.

**The attack.** A tester who did not write the fix made 16 runs with quick reboots, power cuts and restored disks on real processes, and lost no key. The same tester found two older bugs, [a lowered counter](bug-old-copy-lowered-the-counter.md) and [a node that is kept out](bug-witness-of-copies-kept-out.md).
