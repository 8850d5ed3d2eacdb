# At the peak, history outgrew its collections

**Who found it.** An outside test of long runs, with one client that kept 2,000 writes in flight.

**How it showed.** 55 MiB of live data took 2.8 GiB after five minutes, and rose in a line. The ranges split on their garbage. No request failed.

**The cause.** Collections of old versions and of request IDs had one slot, which rested for 15 parts in 16 under pressure, however long its queue was. A replica that waited there could not move to a more urgent queue either, even for a split.

**The fix.** Collections that free much have queues of their own, which are [paced by their delay](../decisions/pacing-collections.md). If that is not enough, the range's writers are slowed.

**The tests** are in `internal/kv/store/jobs_test.go`: `TestOverdueGarbageIsCollectedUnderPressure`, `TestExpiredRequestIDsAreCollectedUnderPressure`, `TestLateCollectionsStopRestingAndTakeMoreSlots` and `TestWritersAreSlowedWhileCollectionsCannotKeepUp`.
