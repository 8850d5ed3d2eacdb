# A backlog of transactions kept itself alive by its retries

`TestClusterGetsOverTheBacklogOfAnOutage` offers half of what the cluster can carry, and stops every node for 5 s. On four cores it failed two runs of three,
and the one run at `ebed4e26`: the cluster stayed overloaded for good. No answer was wrong. An earlier failure in CI, which was put down to the host's speed, showed the same halved rate.

In a profile, the stores' workers had 7% of the time. Most of the rest went to two kinds of retry, each of which grew with the backlog.

- **After a refusal as overload,** a transaction came back every 0.5 s, so about 36 times in its 15 s. Other calls wait unsent in a window of 512.
  That of transactions is 8,192 for each client, so the node had to read and refuse them all. The pause now doubles with each refusal, up to 4 s, which leaves about 11 attempts.
- **While no node could coordinate,** each transaction looked for one every 50 ms, on a timer of its own. They now wait in one list, with one timer.

The trials offered a fixed 13,000 a second on four cores, whose capacity measured 19,400 to 25,000. Each row has two runs.

| | paid from 15 s to 20 s after the outage | from 20 s to 25 s | offered in each |
| --- | --- | --- | --- |
| before | 23,637 and 34,583 | 29,340 and 18,577 | 65,000 |
| pauses that double | 45,063 and 49,152 | 99,385 and 73,689 | 65,000 |
| and one list | 73,958 and 89,530 | 122,003, and 64,962 with no backlog left | 65,000 |

The list was not tried by itself. Only the last run had stopped failing transfers by 25 s. The test allows 55 s, and is unchanged.
With both changes it passed twice on four cores: its last failure came by 15 s, and by 45 s with `GOMAXPROCS=32`. So its margin on so few cores is still thin.

**The cost.** A transaction that has been refused six times or more may sleep for seconds after there is room again, and may run out of time meanwhile.
A node's own client gives up after 2 s of refusals, so its pauses are as they were.

**Left open then.** Retries take about a quarter of the time while a backlog lasts. A window that shrinks at each refusal would end that, but must not let one full range shut out the others.

The tests are in `internal/client/overload_test.go`, and the mutants are `steady-retries` and `each-seeks-a-coordinator`.

## A window for transactions

Nearer the peak the cluster still stayed down. The test's ledger ran on four crowded cores with a higher rate, and the stores again had 7% of the time. Each row is one run.

| | offered a second | paid a second, 20 s to 35 s after the outage | failed in those 15 s |
| --- | --- | --- | --- |
| before | 18,900 | 2,800 | 204,000 |
| the first pause is 1 s, and not 20 ms (a wrong guess, not kept) | 16,300 | 5,300 | 172,000 |
| a narrow window | 14,400 | 14,800 | 0 |
| the same, and oldest first | 19,000 | 16,800 | 89,000 |

The first three offered nine tenths of the capacity that they had just measured. The pauses were not the cost: a timer and a goroutine for each waiting call were, and a window that let each client have 8,192 at the node.

- **A node that has refused a transaction gets a window of 512,** plus what it answers in a quarter of a second, until about a second after the last refusal, or some seconds after a flood of them. A full range's refusals are quick, so they take little of that.
- **A held transaction looks for another node once,** and then keeps its place for as long as its node can coordinate.
- **They go oldest first,** if the node will have served them all in 4 s. Otherwise the newest go first, as for writes. Newest first would starve a closed loop's oldest calls, though all could be served.

**Still open.** At 19,000 the backlog's own cost is more than the slack, so a fifth of the transfers went on failing. The mutant is `refused-transactions-keep-coming`.

## Plain calls

They went round too. One that its window had held for a second was refused, slept on a timer of its own, and came back to the top of the same window.
In a profile of the driver, that took about half of the time, and it had no more. So the nodes idled while requests were 10 s late.

- **A held call keeps its place,** unless its route has changed or its time is up. A follower read is refused once, since another replica may have room. A node's own client is as it was.
- **Calls that a node refuses again and again are retried at a pace,** of about 20,000 a second for each client. Once they get through, the rest follow at 250,000.
  The cost is that a flood at one full range delays the same client's other refused calls. This has a test, and was not measured on a cluster.

The trial offered 110,000 ops/s from one core to three nodes on three, and let the nodes run for only a tenth of the time from 2 s to 9 s. Each row is one run of 20 s.

| | failed by 10 s | failed after that | the last second's write p50 | driver's µs an op |
| --- | --- | --- | --- | --- |
| before | 417,106 | 596,632 | 563 ms | 19.9 |
| held calls keep their places | 407,061 | 29,244, all by 15 s | 2 ms | 9.2 |

The mutants are `held-calls-go-round`, `held-calls-miss-a-new-leader` and `unpaced-refusals`.
