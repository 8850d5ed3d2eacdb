# An older copy passed the sync counter

**Who found it.** It was [known from reading](../decisions/returning-disks.md#what-the-sync-counter-does-not-cover).

**How it showed.** Two nodes were copied, and moved to other machines, where they acknowledged a write. The copies were put back on the first machines, which had not rebooted. They counted in full, and served the old value without the third node.

**The cause.** A counter stands still once its store has left, so it vouches for any copy from that moment.

**The fix.** `PEERS` holds its own inode and time of birth. A folder in which those differ draws a new incarnation, whatever the counter says. A founder that knows of no other node is excused, since it could otherwise only be salvaged.

**What cannot be fixed.** In one history A and B are stopped, and later started while C is down. In the other they were copied meanwhile to machines that served with C and are now silent. The folders that stayed behind, their counters and the messages are the same, and the first must serve.

**The test.** `TestCopiesAreNotProvedCurrentByTheCountersThatTheyLeftBehind`.

**The cost.** Moving a folder to another disk of the same machine now counts as a reboot.
