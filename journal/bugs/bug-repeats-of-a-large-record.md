# Repeats of a large record filled the coordinator's memory

**How it showed.** On three real nodes with `node.memory=1GiB`, 3,000 callers sent one transaction under one request ID. It read a value of 1 MB. The coordinator reached 3.3 GB, and
another caller's transfers waited 4 s. Any certificate that may write a key could do this.

**The cause.** A batch is bounded by its bytes, but a repeat is answered with no batch. One grant answered them all in one turn, and each decoded its own copy of the record.

**The fix.** A grant's record is decoded once, and its repeats share it. Their answers are then bounded by their connections' budgets, like any others. The same load then left the node at 0.6 GB, like the other two, and the transfers waited 45 ms at most.
`TestRepeatsShareWhatTheirRecordHolds` failed before.
