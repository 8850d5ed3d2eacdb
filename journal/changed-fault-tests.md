# Fault tests that were changed

A fault test that fails is not loosened or rerun. If the test itself is wrong, its replacement must be as strict, and is checked by
someone who did not write it. These were checked that way.

| change | verdict |
| --- | --- |
| `fold` counts emptied ranges, not boundaries (da1f80b) | As strict: one may remain, as before. The `load` scenario, which shares the count, now needs one range more. |
| The proxies identify callers lazily, and three clusters run at once (16f7b70) | As strict: no limit, rate or seed changed. With the bound on clusters taken out, the package passed (one run, on 16 shared cores). |
| The log's crash test draws its own power cuts (dac1724) | Stricter in tearing sectors and keeping removals, but a new file survived whole or not at all. It is now torn too; 30 seeds pass. |
| Moves with unequal zones, raised from 470 to 495 | Too loose. Twelve seeds take 448 to 477, and the test's takes 472, so 470 was wrong. It is now 477. |
| `TestFillLosesARaceWithAnyChange` (6aa8ea0) | Stricter. A write now fills the cache, so the test expects that version, and also that the stale one is absent. |
| The engine's model test, cut from 24 seeds to 10 (07fe933) | Weaker. It has 24 again, and 10 under the race detector. |
| The simulator waits a second after a cluster forms (eab0cef) | Weaker, and kept: it hides a short window that is still open. Taking it out also turned up an unrelated deadlock. Both are in [bugs.md](bugs.md). |
| A storm has one rehearsal at a random time, not two (7e887bc) | Fewer for each seed; the same commit added faults aimed at changes in flight. Kept. |

Fixing that deadlock let a replica learn of a merge from the directory, which would have carried two scripts past the states that
they exist to test. They now keep that news from it (`hush`). Their transcripts are unchanged, and their four mutants are still caught.
