# Traces took the room of request IDs

**How it showed.** A second reader of [traces](bug-undated-id-applied-again.md) found three costs in clusters that were never recovered. None lost data.

- A key that was in many transfers refused its own undated IDs at a quarter of `request.max-bytes`: 14 in a script, against 56.
- Twelve small ranges were filled by transactions and then emptied. They merged into eleven, and would have stayed so for `request.keep`.
- A house account with over 128 MiB of traces is too large and cannot be split. Its leader read all of it every five seconds, to look for a split key.

**The cause.** Traces were counted as request IDs. A range that has those is kept small so that it splits before it must refuse any, and no trace is ever refused.

**The fix.** They are counted apart, and bound a range only by what it stores. The search for a split key stops when it comes to the last key.

**The tests** are `TestTracesTakeNoRoomFromAKeysOwnRequestIDs`, `TestEmptiedRangesMergeThoughTheirKeysHaveTraces` and `TestStoredSplitKeyDoesNotReadThroughTheLastKey`.

**The cost.** `Progress` has a new field, which is a local estimate. By default one key can now hold 192 MiB of traces beside its IDs. Emptied ranges still stop merging at 128 MiB of traces, until those expire.

## A second reader

Every use of the two counts was read. They are local estimates, and reach an entry only as the leader's flags, so replicas cannot come to differ by them. The changed test of a full key sums both, and is as strict. No bug was found.
