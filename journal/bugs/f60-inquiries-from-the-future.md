# An Inquire left data that nothing removed

An Inquire that finds no decision leaves a bar, which is kept until the GC threshold has passed the attempt's birth. The birth of a Prepare or a Commit was checked against the clock, and
that of an Inquire was not. So any writer could store bars for a century, even on a full disk, and no span delete removed them (P54, P56).

- An Inquire that is born ahead of the clock now waits for it, and is refused after a second. It must not be told `BAD_BIRTH` as a Prepare is, since a recovery takes any reply without an
  outcome for an abort.
- With certificates, only a node may send one. A full disk still takes those, since held keys wait for them. There is at most one bar for each attempt that holds something.

`TestInquireFromTheFutureLeavesNothingForEver` and `TestOnlyANodeMayInquire` show it. Nothing honest is slower.

A full disk still takes deletes, and transactions that only read or delete. Each leaves a record, which goes with the history.

## A second reader

No other step stores anything under a birth that was not checked. An Await stores nothing at all.
