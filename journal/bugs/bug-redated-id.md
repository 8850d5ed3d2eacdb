# One request ID paid three times

A request ID is now found by itself, and none is forgotten early. A key that is full has new IDs kept by transactions, in ranges that split.

## How it showed

`seam transfer alice bob 70 --request-id pay-1` was sent with one date, with another, and with none. It paid three times, with no error. The guide told the owner of a busy account to date its IDs,
and a merchant's retry carries only the ID. Single writes and span deletes did the same.

## The cause

The date was half of the record's name. Taking it out is not enough, because a date also *admitted* requests in two ways.

- A busy key dropped its dated records after 10 to 20 minutes. A retry with a new date, or with none, then looked new.
- A dated write gave its date in place of the time of its call. So a retry with a late date could outlast its record on the way, where one with no date was refused.

## The options

At 2,000 adds a second, a day is 173 million IDs.

| Option | Why not |
| --- | --- |
| Drop early, and then refuse IDs that have no date | A retry that is dated anew pays twice. |
| Drop early, and then refuse every ID | The account stops after 20 minutes. |
| Remember the dropped in a filter | 460 MB in one range at one false match in a million, and that refuses 170 good payments a day. |
| Drop only IDs that contain their date, such as UUIDv7 | Exact, and costs nothing. But every program that followed the guide would be refused after 20 minutes. |
| Give every write's ID a key of its own | A split between a key and its IDs would make each write a transaction, and hot keys are split off. Old records could not be moved. |
| Move old records away in the background, and read there first | One read more, and not three commits. It needs a new protocol between ranges, and another in a salvage. |
| **Spill: a full key has its caller make the write as a transaction** | Chosen. It uses only what transactions have. |

Only the last was built. The other figures are arithmetic.

## The fix

- `eval/requests.go` has the one lookup that writes, span deletes, transactions and questions share. A write gives its date and the time of its call apart, and either can only refuse.
- A key with `request.max-bytes` of records answers a new ID with `SPILL`. The client then runs `txn.Spill`, whose ID is the key, a zero byte and a hash.
- The refusal goes through the log, and leaves a mark under the key, one a minute at most. The mark lasts as the record would have. So a repeat goes the same way even if the key has room again,
  and the transaction need not look at the key's own records. A number in the range's state would have spread to its neighbors by merges, for ever.
- A span delete never spills. A range refuses new IDs at twice the limit, which takes a range that cannot split, or millions of span deletes from one key.
- A dated record of format 13 has only half of its ID's hash. It is copied to a name that a second lookup finds. `RareUntil` spares that lookup, and the one for the mark, in ranges that have neither.

This also closed [`span-delete-over-a-busy-key`](bug-span-delete-over-a-busy-key.md), and removed the rule that kept such a key from merging.

## What it cost

All on three cores of a busy machine.

| | before | after |
| --- | --- | --- |
| `BenchmarkLedger -ledger.named -ledger.scale 40`, µs of CPU a request, alternately | 26.0, 25.2, 24.9 | 24.7, 25.4, 24.7 |
| its reads of tables a request | 1.10 | 1.10 |

`BenchmarkRequestID` takes 3.5 to 3.7 µs for an add, and 4.7 to 5.4 µs in a range that has a rare record. A transaction's ID takes one lookup everywhere.

Three processes and the client took 2,000 dated adds a second on one key for 32 s, with `request.max-bytes=2MiB`. One node was killed at 25 s.

| | p50 | p99 |
| --- | --- | --- |
| until the key spilled | 3 to 5 ms | 8 to 22 ms |
| afterwards | 13 to 18 ms | 29 to 66 ms |

No add failed. All 64,000 were then repeated, with a new date or none, and each got its first answer. With 128 callers the key took 7,200 spilled adds a second. Nothing was run at the default size.

So a busy key's writes take four commits, and its records take a day's disk, as transfers do. It spills until it has had no new ID for `request.keep`.
The first commit could be spared while the mark is fresh, since the leader then knows the answer.

## What is left

IDs that 9dd52c34 had already dropped are gone. One that was dated anew paid again, so [their range is now in doubt](bug-dropped-id-redated.md) after the upgrade.

## Gaps, proofs, eras and traces

These kept a repeat from paying twice after [a recovery in place](../decisions/lost-majority.md), and went with it, as did the Await that confirmed a Resolve. One number, `State.Doubt`, does their work.
A transfer with an undated ID now stores one record, and not three. Its repeat takes one round of Awaits, and not two.

## The tests

`TestOneRequestIDPaysOnceWhateverItsDates` fails at 9dd52c34. `TestBusyKeyForgetsNoRequestID` compares every kind of write on a key that spills with the same on one that does not.
`eval/requests_test.go` has the mark, the doubt and the old records. Nine new mutants take out the guards.

## Changed fault tests

| Test | What became of it |
| --- | --- |
| `TestBusyKeysRecordsAreBounded` | It keeps its bound. It required an old ID to be unknown, and new undated ones to be refused. It now requires the first answer, with any date, after a kill of all nodes. |
| `TestKeyThatIsFullOfNamesRefusesNoOtherKey` | `TestKeyThatIsFullOfNamesMakesNoOtherKeySpill` |
| `TestKeyThatForgetsDatedNamesEarlyCostsNoOtherKeyItsOwn` | `TestBusyKeyCostsNoOtherKeyItsNames`, which fills the key until it spills |
| `TestKeyThatOutgrowsItsRoomDuringAMoveCostsNoOtherKeyItsNames` | The full key spills in the end, where it refused. |
| `TestFullKeyAnswersOldNamesAndTakesDatedOnes`, `TestFullKeyTakesALaterPieceOfASpanDelete` | `TestFullRangeAnswersOnlyOldNames`, `TestKeySpillsForAsLongAsItWouldHaveKeptTheRecords` |
| `TestNamedWriteThatOutlivesItsRecordIsRefused` | It also requires that a late date admits nothing. |
| The simulator's `judgeRepeat` | It excused a dated ID that was forgotten early, and now excuses none. |
| `TestAwaitAfterAResolveConfirmsNothingThatARestoreLost` | `TestResolveThatFindsNoHoldConfirmsNothingThatARestoreLost` has the same faults and answers. They come before the Resolve, which is now the last step. |
| `TestRestartBetweenAMergeAndAResolveLeavesTheSameTraces` | `TestRestartAfterAMergeLeavesHoldsInTheSameOrder` |
| `eval/gaps_test.go`, `eval/traces_test.go`, `scenario/traces_test.go`, and four other tests of traces | Deleted with what they tested. `TestDoubtfulSpanAdmitsNoRequestIDThatItHasNoRecordOf` and `TestRecordsThatAreWrittenBackGiveTheSameAnswers` have the lost records. |
