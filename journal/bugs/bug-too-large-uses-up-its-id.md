# A transaction that read too much was called invalid, but used up its ID

**Found by** the independent test of the core.

**How it showed.** A transaction with a request ID read over 2 MiB, and got `ErrInvalid`. Its status was then "declined". Once the span held only 0.9 MB, a repeat got the same error. No key changed.

**The cause.** The size shows only once the transaction runs, and the coordinator records that outcome as it does any decline. But the error's class said that nothing was recorded.

**Why the ID stays used.** A copy of the request may still be on its way, or another process may repeat it. With no record it could apply after the caller had been told of a failure, and had paid under a new ID.

**The fix.** It is reported as the decline that it is. In Go that is a `LegError`, which still matches `ErrReadsTooLarge` and `ErrInvalid`, just as an overflow's does. Over HTTP it is 422 with the reason `READS_TOO_LARGE`.
A transaction with no request ID has none to use up, and is invalid as before. The other recorded outcomes were all reported as declines already.

**The cost.** A program that uses HTTP or gRPC gets another reason and status.

**The tests** are `TestNamedTransactionThatReadsTooMuchIsDeclined` and `TestLimitsAreCheckedBeforeTheChange`. The expected failure asked that no `ErrInvalid` use up an ID. That is still not so, nor is it for an overflow.
