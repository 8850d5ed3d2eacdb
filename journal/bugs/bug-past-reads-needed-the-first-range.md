# An STM on healthy ranges hung while the first range was lost

**How it showed.** On the far side of a partition, a `Txn` that read a span at a revision timed out, though the span's range served there (P40). So did an STM that asked for several keys in one `Get`.

**The cause.** A `Txn` that only reads takes its header's revision from the keys that it reads now. If all its reads named a revision there were none, and it asked the range of the lowest key.

**The fix.** It asks the range of the first key that it reads. `TestSTMGoesOnWhileTheFirstRangeIsLost` shows it, and it cost nothing. A `Txn` that reads nothing at all still asks the first range.
