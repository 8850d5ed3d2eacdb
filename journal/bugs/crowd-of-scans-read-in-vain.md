# A crowd of large scans got few answers, and status missed it

**Found by** the scenario `swamped`, which failed in [the twenty-fourth check](../runs/promise-checks.md#the-twenty-fourth-check) because no probe was refused.

**How it showed.** 3,000 callers each asked for 2 MB from nodes of 128 MiB. With that seed the scenario passed three times of three, but only by luck: 1, 5 and 8 probes were refused, and most ran out their 2 s.
The crowd itself got 266 and 547 answers in 32 s, in the two runs that counted them.

**The cause.** A scan read its first page of 1 MiB before it learned that it had to wait in [the line](../../internal/base/memory/draft.go), and threw that away. Hundreds did so at once.
The few that had been given room then waited behind those at the store, or were refused there, and their callers began again. And a call in the line waited until its deadline, which counts as no refusal.

**A wrong guess** was that the line gave up too soon. Without that it served 511 and 73, of which just one came in the first 16 s.

**The fix.** If 16 of its connection's reads wait in line, a scan joins them before it reads anything. If the first of those has waited for longer than the newcomer has left, it is refused at once, which status shows.
In one run the crowd then got 814 answers, at a steady 32 a second after the first 8 s. Each also counts 18 MB of keys. All 49 refusals of probes showed in status. The scenario is unchanged.

**The cost.** A small scan waits its turn if its own connection has such a crowd.

**What is left.** The first burst still reads in vain, and in that run it cost one connection, which the pool dropped.

**The tests** are `TestListBehindACrowdOfItsConnectionReadsNothingInVain` and `TestListWhoseTurnWouldComeTooLateIsRefusedAtOnce`.
