# Three more ways for a lost range to shut a healthy one

A review of [F35](f35-backlog-of-an-outage.md), [F44](f44-lost-home.md) and [F45](f45-oldest-gets-through.md) found them by reading, and showed each with a test that failed (P36, P40).

| how it showed | the cause | the fix | the test |
| --- | --- | --- | --- |
| A transaction waited for a key that a lost home held. Until its deadline, every younger one waited for its other keys, and for all the keys of its spans. | Since F45 a waiter claims all its keys, so that it gets through. This one cannot. | Behind a hold whose recovery has gone unanswered for a second, it claims only such holds' keys. | `TestWaitingForALostHomeKeepsNobodyFromOtherKeys` in `kv/store` |
| A client kept back transactions for a healthy range for as long as another was lost. | A probe blamed the range that the cached routes named when it was sent. After a split that the client had not heard of, that was the wrong half. | A probe ends when its key's route changes, and what waited for it is judged again. A key with no route is not probed. | `TestSilenceIsNotBlamedOnTheRangeThatAStaleRouteNamed` in `clientlogic/txn` |
| 200 lost homes took 4,000 holds in one range, and 512 could have taken all that it has room for. | Each was allowed 32. | More than 32 share 1,024, with at least one for each. | `TestManyLostHomesShareOneAllowanceOfHolds` in `kv/store` |

The mutants are `stuck-claim`, `stale-probe` and `many-lost-homes`.

**The cost.** Where every recovery takes over a second, a wide request claims only the keys that are held, as it did before F45, and may be overtaken on the rest.

## A second reader

It changed no existing test. By reading, claims, probes and allowances decide only who waits or is refused, so no answer depends on them. A probe that was ended cannot end its successor, and lets in what it had parked. Nothing was found.
