# Span deletes and scans waited longer for locks than they had for holds

**Found by** putting back [the limits that the scripts had](../reviews/changed-fault-tests.md#the-tests-of-locks-are-strict-again) before locks.

**How it showed.** A transaction overtook a span delete that had waited for 5 ms. A current scan waited for a Commit that was held up on its way, until the locks were overdue after six seconds.

**The causes.** A span delete claimed its keys only after 10 ms. A leader reminded a coordinator only after 150 ms, and was then told to wait, however long the Commit had been out.

**The fix.** A span delete claims its keys as soon as it waits. A leader sends a reminder as soon as a scan's fence has waited for a lock in vain, and marks it `awaited`.
The coordinator lets it end the session if the Commit is going to another node, and has been out for 10 ms and for eight usual steps.

A Commit to the node's own range is never given up so, since an End would only follow it in the same log. A new session has its home there, so scans can end one session for each move of a home, and no more.
A scan therefore still waits for a home whose disks are slow, as it did with holds.

**The cost.** After its home has moved, a slow Commit can cost a session, whose transactions run again. Each failed attempt of a scan may send a reminder. An earlier build ignores the mark, and keeps its session.

**The tests** are in the scripts `txn_waiting` and `txn_reads`.
