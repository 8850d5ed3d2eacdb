# A queue for one span held up every other span

**How it showed.** On three real nodes, 500 callers sent transactions that checked one span. Another caller's transaction, which scanned an unrelated span, took 3 s. Transfers were not held up.

**The cause.** A coordinator lets 32 transactions claim spans at once. Those that only waited behind the first claim counted too, so the other had to wait for nearly the whole queue, which goes one at a time.

**The fix.** A transaction that waits behind a claim makes none. It cannot starve, since it claims as soon as the older ones have gone. `TestQueueForOneSpanHoldsUpNoOtherSpan` failed before.

**What is left.** Transactions on one span [now share batches](bug-crowded-scans-and-transactions.md#transactions-whose-spans-meet). But a queue that fills the coordinator's room, 8,192 transactions or 2 MiB, delays the
other transactions of its certificate: 500 of 20 KB each kept transfers waiting for up to a second.
