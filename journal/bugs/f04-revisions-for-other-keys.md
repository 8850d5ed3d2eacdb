# etcd's STM and make-mirror missed acknowledged writes

**How it showed.** With no fault and no concurrency, an STM that began after a deposit was acknowledged found the account empty, and `make-mirror`
copied one key of three (P3, P37). An export could fail after half of `history.keep`.

**The cause.** A current read's revision was its range's closed timestamp, which on a quiet range is up to half of `history.keep` old. etcd's clients
take it for "now", and read other keys at it.

**The options.**

| a revision that is no earlier than | |
| --- | --- |
| the node's clock | misses a write whose leader's clock is ahead, or whose range a reader has raised by half a second |
| every range's closed timestamp | needs no clock, but asks thousands of ranges, wakes them, and stops with any of them |
| what every store has applied | only the leader has applied a write when it is acknowledged, so one dead node would stop all reads |
| what half of every range's stores have *logged* | needs no clock, asks each store once, and does without any one node |

**The fix** is the last, which [the architecture](../../docs/architecture.md#a-timestamp-for-the-whole-keyspace) describes. A timestamp is chosen only when its write is
applied, so the leader works out a bound as it proposes the entry. The read's range is really raised to the revision, or a later write could land beneath
it, and the answer would not be the state there. Entries that only raise a range do not count in the mark, so a cluster that is only read logs nothing.

A scan whose caller goes on reading at its timestamp (`Pages`, `Iterate`, `ForPaging`, and all of etcd's) now begins at most a twentieth of `history.keep` back.

**The tests** are in `etcdapi/revision_test.go` and `client/highwater_test.go`, with `TestExportHasAllOfTheHistory`. The mutants are `covering`,
`mark-travels`, `mark-recalled`, `marks-of-half` and `fresh-export`.

**The cost.** A current read through the etcd API takes a round of questions, and an entry in its range's log if anything has been written since that
range's last. So it now waits for a sync. The Go client's reads of a key are as they were. The ledger through the etcd API, with three nodes and the driver on three cores:

| | before | after |
| --- | --- | --- |
| current reads at 2,000 requests a second, median | 0.7 ms | 2.2 ms |
| the same, p99 | 4.9 ms | 8.8 ms |
| requests a second, closed loop | 33,700 | 31,000 |

A node that serves such reads asks every store that votes, so in a large cluster it keeps a connection to each. A store reads the unapplied part of
its logs once more as it starts. Batches, reads and the call for routes have new fields.

## A second reader

Three things were found, and fixed.

- [An STM's second attempt still missed acknowledged writes](bug-revision-of-a-failed-txn.md).
- A read went by the clock with no partition at all. A client notices that a node is back only when it next has a use for it, so after two nodes had restarted
  in turn, one round took both to be down. A read now does without the marks only after a second round, a tenth of a second later
  (`TestCoveringReadAsksNodesThatWereDownBeforeItDoesWithout`, mutant `marks-twice`). If a majority is silent and not yet known to be down, a read waits for both rounds.
- The reads of one round went to the local node as one batch, which was charged to the first one's certificate. One caller could thus have others refused (P45).
  Only calls that came together now go together (`TestReadsThatShareARoundAreChargedToTheirOwnCallers`).

Held keys, scans, counts, `RangeStream`, restarts and a directory with gaps were read through, and nothing was found. A store vouches only once it knows the range of every key.

[A round could also miss a range that had just moved](bug-revision-behind-a-move.md).

## While a majority is cut off

A range whose majority is cut off from the node that is asked goes on acknowledging writes, and no message can say how far their timestamps have got. At first the read was then made
three quarters of a second ahead of the clock. With clocks that differed by more than a quarter, a read of that range at the revision missed an acknowledged write.

**No choice of revision closes that.** Take two sides that cannot hear each other, each with a range's majority, and let each serve a read and then a write.
Neither can tell which side went first, unless by a clock. If A did, B's read must cover A's write, and B's write comes after that read, so it is the later write.
If B did, A's write must be the later. Both sides give the same answers either way, so one order is answered wrongly. Nor does making the later read wait, since the write that it misses already has its timestamp.

**So the later read is refused, if it would pass over a write.** It must be able to tell such a revision from any other, on the side that never heard of it.

| | |
| --- | --- |
| refuse the first read | stops every healthy range (P40) |
| have nodes remember the revision | the side that matters never hears of it |
| a high bit | etcd's STM compares the revision with `mod_revision`, and would see no conflict |
| odd revisions, with all writes even | refuses the common read at `mod_revision - 1` |
| one pattern of the low 24 bits | keeps the order, moves the read by at most 17 ms, and [can be kept from all other revisions](bug-provisional-without-cause.md) |

The last was built. A read that cannot be covered is made at the next such **provisional** timestamp. For one key, a current read finds the range's timestamp, and the range is then raised past the
provisional one. A span is looked at, fenced and sealed, even within one range. A `Txn` whose compare failed is run again as one that only reads. A read through the etcd API at a provisional revision becomes a
current read with `if_unchanged`, and fails with `Unavailable` if any key that it covers has a later version, deletions included. "Compacted" would make more programs begin again by themselves, but would be untrue.
The Go client's `At` is as it was, unless `Covering` is given too. The guess by the clock is gone.

**The tests** are `TestCoveringReadCoversAMajorityThatIsCutOffWithOtherClocks`, `TestReadSaysWhetherWhatItCoversHasChanged` and those in `etcdapi/provisional_test.go`. The mutants are `provisional-unchanged`, `provisional-scan` and `provisional-else`.

**The cost.** While any range has no majority within reach, an STM or a later page fails if its keys have changed since its first read, even in a healthy range. A range cannot know that it was among
those that answered. Such reads need the leader, and a scan within one range may hold back its writes for a moment. Current reads then wait a tenth of a second, and no longer a quarter.
`Read` has a new field.

## Changed tests

- `TestCoveringReadCoversAMajorityThatIsCutOffWithOtherClocks` asked for a revision above a write that nobody could hear of, which is impossible, as shown above. With the same partition and clocks, it now
  reads the key at the revision, and demands the write or a refusal.
- Two cases of `TestCoveringReadHearsFromEveryMajority` expected the guess by the clock, and now expect a provisional timestamp. The others now demand exactly the mark.

## A second reader of provisional revisions

Five real processes were split three and two, and the clocks of the two were put three seconds ahead. They acknowledged puts, deletes and span deletes, and the other side then gave out revisions by seven kinds of `Range` and `Txn`.
All 21 were provisional, and earlier than their write. No get, page, count or read in a writing `Txn` at them passed over it, during the partition or after. Two bugs were found and fixed:
[reads were refused without cause](bug-provisional-without-cause.md), and [some needed the first range](bug-past-reads-needed-the-first-range.md).

STMs on the healthy ranges went on, and their books balanced. At the two serializable levels, 8 of 69 on ten crowded accounts and 4 of 132 on 200 accounts ended with the refusal, where they would else have met a conflict and begun again.
None did at `RepeatableReads`. A node could remember which ranges its round had covered, but two nodes can give out the same revision, so that would prove nothing.

On three nodes and on five, with 150 ranges, no node that had the others within reach gave out a provisional revision while one was silent, restarted in turn, or was dead and being replaced.
The changed tests are as strict as can be met.
