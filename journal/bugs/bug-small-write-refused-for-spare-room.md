# A small write was refused for room that its connection had been spared

This is N44 of [the check of the promises](../runs/promise-checks.md). It cost a retry, and no data (P45).

**How it showed.** In `intruder`, during "transactions that read the past", other callers' puts of 20 bytes got `ResourceExhausted`.

**The cause.** A put with `prev_kv` reserves room for the largest value if the pool is under half full, and otherwise for what it reads. A tight pool refuses any reservation to a connection that holds over 1 MiB.
The attack takes the pool from under half to tight while a put is under way. That put's 1.5 MiB then made its connection look greedy, and the next put was refused its 300 bytes.

That attack was played four times, with a note of each such case. In 55 of 59 those reservations were all that the connection held beyond its allowance.

| option | |
| --- | --- |
| leave spare reservations out of a connection's balance | It is on a branch, as "memory: a spare reservation does not make a connection greedy". The other four were still refused. They held 3 to 8 MB of something else, probably pages that a scan read ahead. |
| **grant up to 16 KiB whatever the connection holds** | Reads of that size were never refused. The pool's overdraft still bounds it. |

**The test** is `TestSmallResponseHasRoomWhateverItsConnectionWasSpared`, which failed without the fix. The mutant is `small-reservation`.
