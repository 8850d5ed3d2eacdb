# The documented retry paid twice

**How it showed.** A transaction with a request ID scanned a span, or read a value of over 4 KiB. Once `history.keep` had passed, each repeat ended
in `ErrUnknownOutcome`. A caller that did as it was told went on until the ID was forgotten, and then paid again (P34).

**The cause.** The record of a request ID had the outcome, but spans and large values were fetched from the history, which does not last as long.

**The options.** A new error for "done, but the reads are lost" would be no first answer, and would break the rule that every error but
`ErrUnknownOutcome` means that nothing changed (P26). To keep the history for as long as the IDs would keep it for a day.

**The fix.** Whatever a named transaction reads comes with its votes, and so goes into the record. Nothing is fetched for it. That must be
bounded, so one that reads over 2 MiB is declined with `ErrReadsTooLarge`. The decline is decided at the home and recorded like any other: had the
coordinator refused by itself, a repeat of a paid transaction whose span has since grown would be told that nothing had changed.

A transaction with no ID still fetches. If that fails it gets `ErrReadsLost`, which says that it was decided. That is a kind of
`ErrUnknownOutcome`, so that a caller who knows no better does not take it for a failure. At first it also wrapped the `LegError` of a failed condition.
A storm found within minutes that callers then took the unfetched span for an empty one, which `TestLostReadsDoNotPassForAnAnswer` now shows.

**The tests** are `TestRepeatGetsTheFirstAnswerAfterTheHistoryHasGone` and `TestNamedTransactionThatReadsTooMuchToKeepChangesNothing` in `client`.
The mutants are `keeps-reads` and `too-much-read`.

**The cost.** A named transaction can read 2 MiB, or about 8,000 keys, where it had no limit. Its spans are read while their ranges' writes wait, as those
of conditions are. What it read goes through the logs of its ranges, and counts towards `request.max-bytes`. The protocol has a new kind of report, and
a scan's step now has `want_value`, which changes the fingerprint of such a transaction.

## A second reader

A repeat [could be too large to send](bug-repeat-too-large-to-send.md), and the larger outcomes [could be multiplied](bug-small-steps-with-large-outcomes.md). Both are mended. No repeat was found that gets other reads than the first call.
