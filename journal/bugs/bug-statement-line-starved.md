# A payment with a statement line guessed wrong for ever

**Found by** an outside test of payments.

**How it showed.** An account got single adds, and transfers with no line. A payment with a line guessed its key wrong about 2,000 times, and failed after 15 s.

**The cause.** Younger transfers released the account in every batch, and single adds rode in before the next Lock. Only a transaction that lacked a lock could keep its keys, and this one had all that it had asked for.

**The fix.** By [one rule of fairness](../decisions/fairness.md), a wrong guess counts as being passed over. The payment now takes about 60 ms.

**The test.** `TestLineIsWrittenAmongSingleAddsAndPaymentsWithNone`, and `TestNobodyStarves` in some crowds.
