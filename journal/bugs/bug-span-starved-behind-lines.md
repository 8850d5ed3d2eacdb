# A transaction with a span starved behind statement lines

**Found by** an outside test of payments.

**How it showed.** On one coordinator, among payments with lines and single adds, a scan of three busy accounts failed after 15 s.

**The cause.** Its claim lasted a fixed time, in which all older transactions had to finish. Those that guessed wrong needed longer.

**The fix.** By [one rule of fairness](../decisions/fairness.md), a claim lasts for as long as batches keep using the keys that it waits for. The scan now takes 0.4 to 0.7 s.

**The test.** `TestNobodyStarves`.
