# Payments with deadlines drove the ranges' time ahead of the clock

**Found by** [the attack on tickets](../reviews/attack-on-tickets.md), before any release had them.

**How it showed.** In the simulator, payments with a fee and a condition on the commit time came for 1.5 s. No answer was wrong, but a deadline was judged up to half a second early.

| a second | one coordinator: how far ahead, and the slowest | three: the same |
| --- | --- | --- |
| 50,000 | 0, 13 ms | 0, 18 ms |
| 80,000 | 0, 14 ms | 104 ms, 19 ms |
| 120,000 | 0.8 ms, 13 ms | 498 ms, 275 ms |

**The cause.** All coordinators share 156,000 timestamps a second. Such a payment shares none, and a batch counted it among its declines, for which it asks twice the most of late. It did so even if the payments had no key in common.

**The fix.** The plan says which transactions are timed, so a batch counts them exactly, in its chains. Only declines are still guessed.

**What is left.** A ticket has at least four timestamps. So some 35,000 batches a second, or 70,000 declines under add locks, would have the same effect. That is argued, and was not run.

**The test.** `TestDeadlinesWasteFewTimestamps`, which found 65 ms after 0.1 s. `TestBatchKeepsWithinItsTicket` now fits in its ticket, so `TestDeclinesKeepABatchWithinItsTicket` catches its mutant.
