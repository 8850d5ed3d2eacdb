# A feed that was far behind never caught up

An outside test of time and size found it. A reader with a cursor was away for 100 s beside 20,000 writes a second, on nodes of 512 MiB. It then read 12,000 changes a second, and fell further behind for good.
On a node of 4 GiB a change cost 10 µs from a million behind, and 238 from ten million.

**Cause.** History is stored by key, and a round holds only what fits in memory. Its reads skipped the blocks that were too old, but not those that were too new. So each round passed over the whole backlog.

**Fix.** Blocks record their earliest timestamp too. Where old and new keys share blocks, the feed reads a share of its backlog in one round, and spills it to a scratch file. [The decision](../decisions/catching-up.md) has the numbers.

**Tests.** `TestChangesSkipWhatIsNewer` and `TestAChangeCostsNoMoreInALargerBacklog` count the steps. `TestEveryChangeComesOnceAndInOrderInAnyRoom` now also runs with a disk that is small and fails.
