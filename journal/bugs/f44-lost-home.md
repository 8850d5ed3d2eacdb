# A lost range shut a healthy one

**How it showed.** Callers went on beginning transfers whose home had lost its majority. Each held its journal entry in a healthy range, and nobody could
resolve that. At 16,384 holds the range refused every transaction, whatever its keys (P36, P40, X19).

**The cause.** Nothing kept a transaction from taking holds for a home that could not decide it.

**The fix** is at both ends. A client [keeps back](f35-backlog-of-an-outage.md) new transactions that need a silent range. That alone would not do for many clients, or
short-lived ones. So a leader counts, for each home range, the holds that have outlasted their patience by a second, and from 32 on it refuses that home's
Prepares as overload. The holds are recovered when the home is back, which ends the refusal.

**The tests** are `TestNoMoreHoldsAreTakenForALostHome` in `kv/store`, and `TestLostHomeHoldsUpOnlyTheKeysOfItsOwnTransactions` in `client`, under the tag `system`.
The mutant is `lost-home`.

**What is left.** The keys that were held in the first second stay held until the home is back. That cannot be helped, since only the home knows what it decided.

## A second reader

It changed no existing test. The review found [three more ways](bug-lost-range-still-shut-others.md) for a lost range to shut a healthy one, which are fixed.
By reading, and not reproduced: over 32 clients that each send a full window within the first second could still use up a range's holds.
