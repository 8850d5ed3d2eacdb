# A salvage dropped logged writes to keys in a bad table

**Found by** a second reader of the tests of [lent values](../decisions/lent-values.md). It was the known issue `salvage-behind-a-merge`.

**How it showed.** The best replica had bad pages in a table, and its log had a later put of a key there. The only other replica was behind a merge whose right log had been freed, so it could not catch up. The salvage gave that one's older value, and listed the span.

**The cause.** A hole was taken from another replica whole. The merge was only one reason for which that can stay behind.

**The fix.** The damaged replica replays its tail, taking what it cannot read for absent. It gives each key of the hole that ends with a blind write, and those go on top of the other replica's keys.
A blind write is a put or a delete with no condition, or a transaction's, whose conditions were judged before. The same rule now serves lost values, where only a plain put had counted, so that a deleted key came back.

| also considered | why not |
| --- | --- |
| Have the other replica pass the merge with its stale right half | It would apply adds and conditions to old values, and give balances that never were. It also needs the whole left log. |
| Lend the hole's keys to the damaged replica, as lost values are | A hole can be a whole table, which the command would hold in memory. |

**The cost.** One more replay of the tail for each such hole. The span stays in doubt.

**The test** is `TestSalvageKeepsLoggedWritesOverABadTableThoughAMergedRangesLogIsFreed`.

**What is left.** An add or a conditional write to such a key needs the value that is lost, so the key keeps the older one. A logged span delete is not applied to the other replica's keys.
If no replica at all can read a table, its span is reported as lost and stays empty, even of logged puts.
