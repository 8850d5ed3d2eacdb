# A node that had just woken said that an unused request ID might have been forgotten

**Found by** the independent test of what expires.

**How it showed.** After a pause of 7 s, with `request.keep=8s`, 34 of 360 questions about new IDs got `UNKNOWN`. Another node said `ABSENT`.

**The cause.** The node dated the question by a clock that had stood still, so the range found it older than its last expiry. A write is then told when to be born, but a question got a final answer.

**The fix.** A late question is refused as a late write is, and the client asks again with the range's time. If it is late again, it really has been under way for too long, and fails with `ErrUnavailable`.

**The cost.** One more round trip on such a node.

**The test.** `TestLateQuestionIsToldWhenToBeBorn` and `TestQuestionThatIsLateOnceIsAskedAgain`.
