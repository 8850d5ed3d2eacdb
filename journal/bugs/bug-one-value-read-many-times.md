# One small transaction could ask a node for an answer of a gigabyte

**How it showed.** A `/v1/commit` with 300 gets of one key, whose value had 1 MB, took a node with `node.memory=1GiB` to 1.3 GB. It was not answered in 8 s.
The Go client was told again and again that it was "not reading its responses", until its deadline, for a transaction that had committed.

**The cause.** The limit on what a transaction reads counts each key once, as its record does. The answer has the value for each step, and there may be 1,024 of those.

**The fix.** What the steps that run return again is counted too, against a second 2 MiB. So a get and a put `WithPrevious` of the largest value still go together. Past that the transaction is
declined as reading too much, and changes nothing. `TestStepsThatReadOneValueAgainCannotMakeAHugeAnswer` failed before.
