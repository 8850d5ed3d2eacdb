# Status called every range available while a client could not read them all

## How it showed

`seam-chaos run --nodes 5 --faults tangle --seed 677514185 --duration 200s` cuts another third of the links every second or so. The count that probes status failed for 12 s on end,
while the nodes said that every range could serve (F52; P53). It did so in each of four runs, and in one on three nodes whose faults were delays, losses and partitions.

## The cause

The probe's error is `ErrUnavailable` at its deadline of 2 s, and never overload. A trace of its requests showed no range that stayed down: reads of single keys, spread over the ranges, nearly all
succeeded within 2 s. But in each turn some other ranges kept a request for a second and sent it away, mostly with "no majority confirmed that this replica still leads" or "a transaction holds the key".
A count goes over every range twice, so it meets several of those in a row.

Status took a symptom for a trouble only once it had lasted for 2 s in one range. A shorter grace would not have done: at many of the moments when the probe was stuck, no replica showed
any of the symptoms, and few leaders had yet noticed that they had no majority. Keys that stay held, and reads that go unconfirmed, were not among the symptoms at all.

## The fix

Status now goes by what callers are told. A leader counts the reads and writes that it has kept waiting until it had to send them away. For a second after that, its range is unavailable,
with the reason "the leader keeps callers waiting, and sends them away". Only the leader of the latest term is believed, so one that is cut off and replaced raises no alarm.
It does not count against `/readyz`, or one busy key could take every node of a small cluster out of service.

The second was chosen on recorded runs. With half of it, false comfort still lasted for up to 6 s. With 2 s and a wider choice of refusals, false alarms would have outlasted the check's 8 s.

Status also names each node that has refused requests as overload within 2 s, which [F35](f35-backlog-of-an-outage.md) had left.

## Tests

`TestLeaderCountsTheCallersThatItKeptWaitingAndSentAway` in `kv/store`, `TestRangesThatFailInTurnAreEachReportedForAMoment` and new cases of `TestJudge` and `TestUseless` in `ops/health`, and
`TestStatusTellsOfLinksThatFailInTurn` in `chaos`, under the tag `system`. The check is as it was, in both directions.

## What it cost

`seam_cluster_ranges_unavailable` now rises for a second in many brief faults that it used to miss. Its alert waits for a minute. `ReplicaInfo`, `Trouble`, `Usage` and `NodeStatus` each have something new.

## What is left

A range that nobody asks for anything is judged by the old symptoms alone. The check still counts `ErrOverloaded` as served, and status cannot see a backlog that waits in clients.

## A second reader

It changed no check, and only added tests. The five storms among the tests, the one of links that fail in turn, and the scenario `zone`, which allows no false alarm at all, each passed in one run.
A refusal shows for a second, and a wait for a whole cluster asks again, so that wait is prolonged only while callers go on being sent away.

By reading, and not reproduced: the probe only reads, while writes count too. If some write is kept waiting and sent away in every second for 8 s, while every count succeeds, the check calls that a false alarm.
