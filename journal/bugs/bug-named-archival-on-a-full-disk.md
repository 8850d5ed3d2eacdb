# A full range refused an archival that had a request ID

**Who found it.** The independent test of the core.

**How it showed.** On full disks, `IfSpan` with `DeleteSpan` was refused as overload until its deadline if it had a request ID. A single delete with an ID was served.

**The cause.** The record of any transaction's ID counted as added data.

**The fix.** It does not if the transaction's only writes are deletes, and the record keeps no values.

**The test** is `TestNamedTransactionThatOnlyDeletesNeedsNoRoom`.
