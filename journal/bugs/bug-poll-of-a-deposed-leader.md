# A deposed leader's answer to a poll made a node refuse a pinned read

Seed 14000910091 at 783dc609, one of 300 new ones with pins, refused a read at a live pin as too old. The first range's old leader woke from a pause, and a peer at once went back to
older settings. So the leader had answered its poll from records that lacked the pin, and the peer took that copy for fresh. No history was collected, as R38 holds for a copy of any age.

Ignoring a copy that is older than the last would not help a node that had never seen the newer one. So the answer now waits for the same confirmation as a current read. That logs nothing.

`TestOnlyAConfirmedLeaderAnswersAPoll` failed without the fix.
