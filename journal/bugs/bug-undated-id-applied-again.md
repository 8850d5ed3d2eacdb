# A repeat applied again after a recovery, if its request ID had no date

## How it showed

The README listed it as a limit (X7; P24, P27, P34). A transfer was applied in a range that lived, and `seam range recover` lost the record of its request ID. The repeat looked new, and paid twice.
The repeat of a span delete likewise deleted the puts that living ranges had taken since. It had been called impossible to mend, and [was not](bug-vote-that-a-recovery-lost.md#another-reading-of-what-is-left).

## The cause

A request with several ranges had one record, in one of them. Whichever range that is, a recovery can lose it and keep another.

## The fix

Such a request leaves a **trace** with everything that it writes, in the same entry, and the trace expires as the ID does (`eval/traces.go`). So whatever is left of a request can show that it has applied.

- A vote says whether its legs have a trace of the request from an earlier era, and from what time a recovery may have lost writes to them. If the two meet, the home refuses, and the caller is told that the outcome is unknown.
- An add waits for another attempt's add of the same request, which could otherwise leave its trace after the vote. That takes a caller that has its decision from a lost home.
- The trace of a key is a record under it. That of a span is in the range's state, since a split must give it to both halves.
- The pieces of a span delete share a name, and each tells the next whether a record may have been lost so far. A call that was paused through the recovery cannot know that, so it stops at any trace of its name.
- Traces are bounded. A key whose records take three quarters of `request.max-bytes`, and a range with over 64 traces of spans in an era, blur them into one that stands for any request. That can only refuse.

| other options | why not |
| --- | --- |
| Refuse all undated IDs for `request.keep` after a recovery | A ledger that has just lost two disks would stay down for a day. It is now the fallback, for the busiest keys alone. |
| Mark the versions, as writes with no ID do | The history lasts for minutes, and an outage for hours. Reserved adds share a version. |
| Keep a trace only until every replica has the record | A span can be rebuilt empty or from a remnant, so no such time comes. |
| Go on when a key has no room for traces | That is the old wrong answer, for a house account. |

## The tests

`TestRepeatWhoseRequestIDARecoveryLostPaysNothingTwice` and `TestRepeatWaitsForAnAddThatARecoveryLeftUnresolved` are scripts, as is one for restarts and expiry, and `eval/traces_test.go` has the spans, the blurring and the paused call.
`TestPiecesOfASpanDeletePassOnWhatARecoveryLost` has the client's part. There are five mutants.
`TestRepeatedSpanDeletesSpareWhatWasPutSinceARecovery` plays span deletes through random recoveries, splits and merges, and fails without the fix.

## What it cost

- A transaction with an undated ID writes one more record, of about 70 bytes, for each key that it writes besides the ID's own. Nothing is looked up until a cluster has been recovered. Dated IDs, and the etcd API, pay nothing.
- With three nodes and the driver on three cores of a busy machine, in two runs of 6 s each, transfers went from 5,400 and 7,600 a second to 5,500 and 7,500. Through one house account they went from 7,100 and 8,500 to 6,500 and 6,400.
- A house account that is in every such transfer grows to 192 MiB of traces by default.
- After a recovery, undated transactions that write such a key and touch a rebuilt span are refused until `request.keep` has passed. The runbook gives two ways out.
- A range that has taken span deletes with undated IDs saves up to 64 traces for each era with every entry, until they expire.
- A repeat that used to apply again is unknown for as long as its traces last.
- `Leg`, `Outcome`, `Write`, `Response`, `Writes` and `Progress` have new fields.

A request of which nothing is left applies anew, and its answer may differ from the first. That is the loss which the command shows.

## Changed tests

`TestRepeatsAfterARecoveryAreAnsweredTruly` let an undated transaction apply twice if the recovery had shown it. It now lets none, and fails without the fix.

`TestTransferThatARecoveryDividedIsNotConfirmed`, on real processes, now also requires that no repeat puts a receipt again. Nothing else in it has changed.

## A second reader

No wrong answer was found. Until a recovery no trace is looked up for a transaction, and an honest piece names no loss, so none can be refused. Whether a range is full is in the entry, and the traces of spans are in the digest, the snapshot and a remnant.
No test had given traces to unlike replicas. `TestArbitraryTracesLeaveUnlikeReplicasAlike` now does, with forged eras and losses, through collections, restarts, snapshots, splits and merges, and they stay alike.

Two bugs were found and fixed: traces [took the room of request IDs](bug-traces-took-the-room-of-request-ids.md), and [confirmed a limited caller's guess](bug-trace-confirmed-a-guess.md). Both changed tests are stricter than they were.
