# The audit trail merged actions, named a repeater, and lacked compactions

**Found by** the independent test of the clients and of access.

| how it showed | the cause | the fix |
| --- | --- | --- |
| Seven drains and cancels of three nodes left two entries. A split, a merge and the same split left two. | Equal actions of one minute were taken for attempts at one. | A drain names its node, and a drain or removal that follows a cancel is new. A change of a range carries a random number for its call. |
| A caller that repeated another's request ID was named as having deleted the span. | An entry was made from any answer, even a record's. | An answer from a record makes no entry. |
| etcd's `Compact` was in neither the trail nor a log. | It had been left out. | Its entry is part of the same update, and shares the room of its caller's span deletes. |

**The cost.** If a span delete's first answer is lost, its entry may stay at "outcome unknown". The range commands of an earlier client are still merged within a minute.

**The test.** `TestTrailHasEachActionOnceAndNoRepeat`.
