# Transfers never got over an outage

**How it showed.** Thirty-two clients sent half of what three nodes could carry. After the nodes had been down for 5 s, transfers stayed stopped for as long
as the load lasted (P11, X15).

**The cause.** A client's window stopped counting a transaction after 160 ms, so that those which wait for a dead range would not keep the rest out. It thus
let in 3,200 a second however many were under way. Their holds outlasted their patience, were recovered, and the attempts began again, so that nearly all
work was wasted. [An earlier trial](../decisions/black-box-check.md#a-backlog-of-transfers) narrowed the window whenever many lingered, and stopped the healthy ranges during a partial outage.

**The fix** tells three reasons for lingering apart.

| the transaction waits for | which shows by | and then |
| --- | --- | --- |
| a range that is away | no answer to a probe, which is a Close of nothing | it does not count, and new ones that need the range stay in the client |
| capacity | attempts that end late, or are barred | the window's base is halved, down to 32, and all that linger count |
| a key | neither | it does not count, as before |

When a silent range answers, the base begins at 32, and grows by 16 in each period without trouble. With 6,265 transfers a second on three cores, the
backlog of the same outage is gone within 15 s. Some that had waited longest run out of their 15 s meanwhile, since the newest goes first.

**The tests** are `TestTransactionsWaitInTheClientForASilentRange` in `clientlogic/txn`, and `TestClusterGetsOverTheBacklogOfAnOutage` in `client`, under the tag `system`.
The mutant is `silent-range`.

**The cost.** Each step takes a lock of its transaction's own, and a probe may cost an empty entry. After an election or a burst, a client starts fewer
transactions at once for up to 2.5 s. One that has near ranges, and others over 80 ms further away, keeps the narrow base. Status [reports overload](f52-links-that-fail-in-turn.md) only where a node refuses requests.

## A second reader

It changed no existing test. The review followed a probe through errors, a closed client, limited certificates and changes of route, and found that
[a stale route made it blame a healthy range](bug-lost-range-still-shut-others.md), which is fixed. By reading, and not measured: one range that answers slowly, but answers, keeps
the base at 32, and its transactions then take most of those places from the others.
