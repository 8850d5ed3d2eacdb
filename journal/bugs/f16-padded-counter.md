# A padded counter had a wrong total

**How it showed.** A counter held 100 behind 4,096 zeros. An add of 5 `WithTotal`, in a transaction, left 105 and reported 5 (P32).

**The cause.** The coordinator works out the total from the value in the vote. A value of over 4 KiB was left out, and passed for 0.

**The fix.** An add that wants its total asks for [the whole value](f05-repeat-that-read.md).

**The test** is `TestTotalOfAPaddedCounter` in `client`, and the mutant is `whole-counter`.

**The cost.** A transaction is declined with `ErrReadsTooLarge` if the counters whose totals it wants are padded to over 2 MiB in all.

## A second reader

A counter that shares its leg with another step was read too: the leg asks for the most that any step needs. Nothing was found.
