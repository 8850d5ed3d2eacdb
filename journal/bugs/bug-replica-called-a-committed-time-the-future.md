# A replica that had missed a write called its timestamp the future

**Found by** the review of the clocks, as a limit.

**How it showed.** By reasoning: the clocks are ahead, a write commits, the clocks are set back, and two stores restart. One that lacks the write refuses a read at it with `ErrFuture`, which is not retried.

**The cause.** The replica judged by its clock. [A margin](bug-future-with-clocks-set-back.md) covers only seconds, and only a store that remembers the jump.

**The fix.** The client takes a replica's word only once it has the high-water marks of a majority of every range, and the timestamp is above them all. That trusts no clock. If it is not above them, the read is tried again,
and the question has moved those stores' clocks on. If some majority does not answer, the read fails with `ErrUnavailable`. A read with `OnNode` has the marks checked too, but is not tried again: it fails with `ErrUnavailable` unless they agree.

**The cost.** A read of the future takes one more round of questions, and gets `ErrUnavailable` while any range has no majority.

**The tests.** `TestOnlyWhatNoMajorityHasLoggedIsTheFuture` and `TestOneNodeIsNotBelievedAboutTheFuture`, both on fake nodes.
