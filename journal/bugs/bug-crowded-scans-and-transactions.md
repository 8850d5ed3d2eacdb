# Crowded scans and transactions starved each other

**Who found it.** The check of the promises on 306 servers. [That entry](../decisions/crowded-ranges.md) has how it showed, the cause and the first attempts.

**The fix.** Ranges on which scans keep meeting take turns by the cluster's clock (`admission/crowd.go`). Scans begin together at the start of a period, and their fences end by five eighths of it.
So all those ranges are free at the same time. A period is 34 to 537 ms, by how long commits and fences take. [A queue of claims](bug-queue-for-a-span.md) was a second cause.

These are runs of 21 s on three nodes with the callers of 300 and links of 6 ms, on three or four busy cores. About 9% of the Go transfers fail by design.

| | put, ms | etcd reads of several keys that failed | Go transfers that failed | etcd transfers made |
| --- | --- | --- | --- | --- |
| before | 197 | 66% | 52% | 0 |
| turns alone | 39 | 14% | 42% | 9 |
| **turns, and the fix of claims** | 27, 52 | 5, 24% | 12, 16% | 19, 14 |
| that, but a late fence waits for the next period | 58 | 39% | 21% | 14 |
| that, but a fence may last a third of its scan's age | 115, 132 | 51, 45% | 14, 16% | 0, 2 |
| or a sixteenth | 53, 58 | 37, 40% | 18, 13% | 4, 0 |

When wide scans took turns too, `wide` on seven nodes made 34 counts, where it had made 85. So a scan of over 12 ranges takes none, and nor does one that is slow or starved, or an older client's. It then made 90 against 78.

**The cost.** On a crowded range, each attempt of a scan waits for up to a period.

Most etcd transfers there fail their compares, since the 24 balances change between their two calls.

**The test** is `TestCrowdedScansAndTransactionsAllGetThrough`, in which 312 of 500 transactions got through and now 499.

The independent test of this fix found a probable cost, with 100 scanners that had prefix certificates beside 40 callers of transfers, on crowded cores. The slowest scan took 4.2 and 5.4 s, where it had taken 2.1 and 2.4 s.
Under kills and pauses it took 9.7 to 19.6 s, against 5.6 to 8.5, and in one run of five some were refused. [That was mended](bug-scans-rested-before-every-turn.md).

## Transactions whose spans meet

These still went one at a time, and each took about four commits. Nine in ten of that load's 40 a second ran out of time. That was the known issue `crowded-span-transactions`.

**The fix.** The oldest takes those that wait behind it along, as a *party* (`coordinator/party.go`). The party locks all their spans as one transaction would, cut at every member's edges and around every member's keys. They then run in turn, in one batch.

[Two owners of a lock](bug-two-owners-of-a-span.md) stay impossible. A piece is one slot and one party's, `take` is still the only way to make one, and sealing a piece ends its party.
A put always goes to a key's own slot, which each member whose span has it sees. So all that one member can do to a piece is to empty it. A later member's survey is dropped if all its pieces were emptied. If only some were, it starts again alone.

A follower never runs before its leader, and a leader never waits for a follower's locks. So the oldest gets through as before.

**The cost.** A leader may wait for its followers' surveys, for as long again as it has taken, or 50 ms if that is more. A span delete may reach a feed in more pieces, all with one timestamp. No format changes.
A party has at most 128 different keys and spans, so transactions that each name over 64 of their own still go one at a time. So do those that each read a span of which another deletes a part.

**The tests** are `TestCrowdedTransactionsWithSpansAllGetThrough`, which was the expected failure, and `TestMembersOfAPartySeeEachOthersWrites`.
