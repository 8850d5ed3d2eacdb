# A store that has rebooted 30,000 times is shut out

This is open, as the known issue `many-reboots`. It costs time, and no answer is wrong.

**How it shows.** A store's tenure names each of its incarnations that a peer may have heard of, in about 17 bytes, and every hello carries the tenure. With 25,000 a hello passes. With 40,000 it is refused as an oversized frame, so no peer can talk to the store.
Its data is intact. But the voters of a range that always reboot together would reach the limit together.

Work grows before that, since some checks compare each note with every other while they hold the membership's lock. These are single runs on a crowded machine, for one store with a note of trust for every reboot.

| reboots | its record | a view of the cluster | vetting a peer |
| --- | --- | --- | --- |
| 3,000 | 108 kB | 10 ms | 36 ms |
| 25,000 | 900 kB | 0.5 s | 2.6 s |

By arithmetic, all the stores' records together outgrow a message of news at some 450,000 reboots.

**The cause.** [No note can be dropped](../undecidable-disks.md#a-stores-line-cannot-be-shortened), and that much is by design. That all of them go into one message of a fixed size is not.

**Why it is not fixed.** A larger hello would only move the limit, and would let any caller of a node without certificates take more memory. The fix is for a hello to carry a digest of the line, and for peers to fetch the rest in parts and index it.
That changes how every peer is admitted, for a case that takes 80 years of daily reboots, and it was not attempted.

**The test** is `TestStoreIsHeardHoweverOftenItHasRebooted`, which is expected to fail.
