# A transaction that reads too much is called invalid, but uses up its ID

This bug is open.

**Found by** the independent test of the core.

**How it shows.** A transaction with a request ID read over 2 MiB, and got `ErrInvalid`. Its status was then "declined". Once the span held only 0.9 MB, a repeat got the same error. No key changed.

**The cause.** The size shows only once the transaction runs, and the coordinator records that outcome as it does any decline. That keeps a late copy from applying after the caller was told of a failure. But the error's class says that nothing was recorded.

**A fix.** To report it as a decline would change the error that programs match. That was not built. The comment on `ErrReadsTooLarge` says to use a new ID.

**The test** is `TestInvalidTransactionLeavesItsRequestIDUnused`, which is expected to fail.
