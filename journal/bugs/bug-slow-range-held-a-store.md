# A range that was slow to read held a damaged store for ever

**Who found it.** A reading of the rule that another voter must read a range before a damaged store goes. It was not tried on real processes.

**How it showed.** A voter that needed over 30 s for a range never counted as having read it, so the store was never replaced.

**The cause.** Every attempt had the same limit.

**The fix.** The limit doubles each time that a range is left unread for want of time, until all have been read. To drop it would let one voter that hangs keep the others from being asked.

**The test** is `TestRangeThatIsSlowToReadDoesNotHoldAStoreForEver`.
