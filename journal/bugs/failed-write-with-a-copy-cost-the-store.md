# With copies, a failed write could cost the store again

**Found by** [a reviewer](../reviews/attack-on-log-7-and-value-files.md), by reading.

**How it would show.** A sync of the Raft log fails, and leaves the sectors that it touched unreadable or garbled. The store is set aside, though it has lost nothing that it acknowledged.
If that befalls most of a range's disks together, the range needs a salvage. This is [F3](f03-failed-write-cost-the-store.md), whose test has a lone node, which makes no copies. It was not seen on a real device.

**The cause.** In [log format 7](../decisions/last-write.md) only a sound, old sector on the next frame's shelf proved a tear. Such a write leaves none.

**The fix.** The sync counter proves it too. It is raised after each sync and before anything relies on that, as the mark was. So if it stands exactly at the log's last sound frame, no later one was acknowledged.
A later run on another machine cannot hide behind it, since a run's first frame is marked.

**What is left.** A reboot takes the counter away. A power cut that tears the frame and garbles the first two pages of its copy is still taken for damage.

**The tests.** `TestFailedWritesOfCopiesThatCannotBeReadBackCostNoStore` lost all three stores without the fix. `TestFailedWriteThatSpoilsAFrameAndItsCopyCostsNoStore` also requires the refusal with no count, a lower one and a higher one.
