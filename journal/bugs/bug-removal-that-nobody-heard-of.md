# A removal was called done though only one node knew of it

**How it showed.** It was suspected by reading (A10), and the scenario `unheard` shows it on real processes. One node of five was dead, and another was cut off from the rest. `seam node remove` of the first, through the second,
said that it could be shut down for good. It was then started, and nine seconds later it led a range. `seam node remove --force` likewise succeeded, and left no mark on any node but the one that was cut off (P48).

**The cause.** That no range names a store stays true because the store knows that it is leaving. A silent store does not, and nothing stood in for its word. And both marks were passed on only to the nodes that
the endpoint called live, though the command had just had answers from the others.

**The fix.** Before the ranges are asked about a silent store, every store that answers must have heard that it is leaving, and every store that the endpoint calls live must answer. A forced removal is passed on to the nodes that answered.

**The tests** are the scenario `unheard`, which was seen to fail in each of the two ways, and `TestSilentStoreIsRetiredOnlyOnceAllThatRunKnowItIsLeaving`. The mutant is `all-know-leaving`.

**The cost.** Removing a dead node waits while a node that answers has not heard of it, or a live one cannot be reached by the command. `InspectResponse` has one more field.

**What is left.** This was not reproduced. A store that neither the command nor its endpoint can hear could come to lead a range, and promote the silent store before the news reaches either. The range would lose that one voter, and replace it.
Only an answer from every store would exclude that, and then two dead nodes could never be removed.

That one forced removal could miss another is [fixed separately](bug-suspended-forced-removal.md).
