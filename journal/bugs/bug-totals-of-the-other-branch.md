# A transaction is declined for the totals of the branch that it does not take

**How it showed.** An independent test of the core gave the clue, from reading. A transaction with no request ID, whose `Else` adds `WithTotal` to two values of 1.5 MiB, gets `ErrReadsTooLarge` though its condition holds (P32). It changes nothing.

**The cause.** An add that wants its total [asks for the whole value](f16-padded-counter.md), and a leg votes before the branch is known.

**The fix.** A vote that omits a long value carries its counter. The value is then fetched from the history like any other, and only for the branch that ran.

**The test** is `TestUnnamedTransactionIsNotDeclinedForTheTotalsOfItsOtherBranch` in `client`, which was expected to fail until then.
