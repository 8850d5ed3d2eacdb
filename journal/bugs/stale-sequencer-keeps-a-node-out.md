# A coordinator that missed a change of sequencer was kept out for ever

**Found by** [the attack on tickets](../reviews/attack-on-tickets.md), before any release had them.

**How it showed.** Four nodes took payments with a fee, with spreading forced and no fault. In two clusters of six, one node ran 96% of them. Another sent back 1,164 and ran none in 32 s, whichever clients came.
Its refusals marked the fee account as contended, so each client soon stopped spreading for a minute. No answer was wrong.

**The cause.** Add locks that name different sequencers exclude each other. A coordinator learned the name only from a ticket, and asked for one only once a transaction had all its locks.
The first node changes whenever one restarts or leads another range, and a single slow ticket also sends a coordinator to the next. Whoever was then left with the wrong name got no lock on a key that the others never leave free, and so never asked again.

The simulator's storms do send tickets astray, but they check answers, and this one was "try the first coordinator".

**The fix.** Once an add lock has been refused, the coordinator asks for the name again, at most once in a turn. Nothing waits for that.
A first fix had the next batch wait for the answer. Where the sequencer was dead, each refusal then cost 100 ms, and an add took 422 ms where a test allows 400.

**The test.** `TestIdleCoordinatorLearnsOfANewSequencer`.
