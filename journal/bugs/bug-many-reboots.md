# A store that has rebooted 30,000 times is shut out

**How it showed.** A store's tenure names each of its incarnations that a peer may have heard of, in about 17 bytes, and every hello carries the tenure. With 25,000 a hello passes. With 40,000 it is refused as an oversized frame, so no peer can talk to the store.
Its data is intact. But the voters of a range that always reboot together would reach the limit together.

Work grows before that, since some checks compare each note with every other while they hold the membership's lock. These are single runs on a crowded machine, for one store with a note of trust for every reboot.

| reboots | its record | a view of the cluster | vetting a peer |
| --- | --- | --- | --- |
| 3,000 | 108 kB | 10 ms | 36 ms |
| 25,000 | 900 kB | 0.5 s | 2.6 s |

By arithmetic, all the stores' records together outgrow a message of news at some 450,000 reboots.

**The cause.** [No note can be dropped](../decisions/undecidable-disks.md#a-stores-line-cannot-be-shortened), and that much is by design. That all of them go into one message of a fixed size is not.

**The fix** is in `membership/abridge.go`. From cluster version 3 on, a hello leaves out a line of over 1,000 incarnations. A peer that lacks it fetches it with the endings, and then judges the process by the whole line, as before.
A larger hello would have let any caller take more memory. The checks that compared each note with every other now index them. The rule is unchanged, and so is its model.

**The cost.** The first hello of such a process takes one more round trip.

**What is left.** A message of news or endings still holds 16 MiB, which is the 450,000 reboots above.

**The test** is `TestStoreIsHeardHoweverOftenItHasRebooted`. It now has a peer admit a store with 40,000 reboots, where it only exchanged hellos.
