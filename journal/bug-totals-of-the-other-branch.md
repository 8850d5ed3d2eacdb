# A transaction is declined for the totals of the branch that it does not take

**How it showed.** A tester of the core gave the lead, from reading. A transaction with no request ID, whose `Else` adds `WithTotal` to two values of 1.5 MiB, gets `ErrReadsTooLarge` though its condition holds (P32). It changes nothing.

**The cause.** An add that wants its total [asks for the whole value](f16-padded-counter.md), and a leg votes before the branch is known.

**It is open,** and no fix was tried. A vote could carry the counter in place of the value, but votes are made as the log is applied, so that changes the protocol.

**The test** is `TestUnnamedTransactionIsNotDeclinedForTheTotalsOfItsOtherBranch` in `client`, which is expected to fail.
