# A watch was confirmed at a revision long before its start

**Found by** the independent check of a record of clients' requests.

**How it showed.** A node that had just woken from a pause confirmed a watch from R + 1 at up to 4.8 s before R. A client that resumed there got events which it had already handled.

**The cause.** The confirmation had the lesser of the watch's cursor and the node's clock, and the etcd API was never told that the node was unsure of that clock.

**The fix.** A confirmation always has the cursor, and reads no clock. The API's other uses of the time now ask whether it is sure. `Status`, `Alarm` and `Compact` wait up to a second for that.
Then `Status` names the trouble among its errors, and the others fail with `Unavailable`. A watch that has fallen behind the history is told where to resume only by a sure clock.
The metrics of a backup's and a pin's age go on by the machine's clock while the node is unsure, since they stood still with it.

**The cost.** A watch of the future is confirmed at a revision in the future.

**The test.** `TestWatchIsConfirmedJustBeforeItsStartWhateverTheClockSays` and `TestNodeThatIsUnsureOfTheTimeSaysSo`.
