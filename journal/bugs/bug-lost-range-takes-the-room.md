# A few writes that waited took all the room for answers

**Found by** the independent test of the clients.

**How it showed.** While 24 transactions with a get waited for a lost range, every transaction with a read over HTTP or gRPC was refused as overloaded, on healthy ranges too.

**The cause.** A node keeps 2 MiB for what such a transaction might read, so that its answer is never lost. It kept that for as long as the transaction waited. A write that returns the previous value did the same.

**The fix.** No answer can come between two attempts. So a write that has failed for a second gives its room back, and takes it again once its keys can be read (`client/aside.go`, `publicapi/rooms.go`).
While any write waits like that, a new one first shows that its keys can be read. That also covers keys that stay locked.

**The cost.** The writes that are under way as a range is lost keep their room for one attempt, which is a few seconds. During an outage, each such write first costs a read for each key.
One that is in doubt, and then finds no room for 2 s, ends with an unknown outcome.

**The test** is `TestWritesThatWaitLeaveRoomForOthersAnswers`.
