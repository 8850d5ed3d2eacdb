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

**The fix** is the last, which [the architecture](../docs/architecture.md#a-timestamp-for-the-whole-keyspace) describes. A timestamp is chosen only when its write is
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

**What is left.** If a range's majority is cut off from the node that is asked, it goes on acknowledging writes, and no message can say how far their
timestamps have got. No revision can then be proved to cover them, so the choice is between a clock and refusing the reads of every healthy range, against P40.
The read is made beyond any time that a range may have reached by a clock that is a quarter of a second ahead, and takes that much longer. A read of
another key at that revision can miss an acknowledged write only if such a partition comes together with clocks that differ by more, and only if it is
made on the other side, or after the partition has healed.
`TestCoveringReadCoversAMajorityThatIsCutOffWithOtherClocks` shows that, under the tag `knownbugs`.

## A second reader

Three things were found, and fixed.

- [An STM's second attempt still missed acknowledged writes](bug-revision-of-a-failed-txn.md).
- A read went by the clock with no partition at all. A client notices that a node is back only when it next has a use for it, so after two nodes had restarted
  in turn, one round took both to be down. The clock now decides only after a second round, a tenth of a second later, which fits in the wait for the clock
  (`TestCoveringReadAsksNodesThatWereDownBeforeItGoesByTheClock`, mutant `marks-twice`). If a majority is silent and not yet known to be down, a read waits for both rounds.
- The reads of one round went to the local node as one batch, which was charged to the first one's certificate. One caller could thus have others refused (P45).
  Only calls that came together now go together (`TestReadsThatShareARoundAreChargedToTheirOwnCallers`).

Held keys, scans, counts, `RangeStream`, restarts and a directory with gaps were read through, and nothing was found. A store vouches only once it knows the range of every key.

**No choice of revision closes what is left.** Take two sides that cannot hear each other, each with a range's majority, and let each serve a read and then a write.
Neither can tell which side went first, unless by a clock. If A did, B's read must cover A's write, and B's write comes after that read, so it is the later write.
If B did, A's write must be the later. Both sides give the same answers either way, so one order is answered wrongly.

**Nor does making the later read wait.** The write that it misses already has its timestamp. The read could only be refused, and its range cannot tell it from
any other read at that timestamp, which must be served (P18): the revision is a bare number, and may be used on the side that never heard of it. A pattern in
its low bits could tell. But every write would have to avoid that pattern, a current read would have to be answered at just such a timestamp, and while any range was lost, paging and STMs
would fail on every key that had since changed (P40). That was not built.

One machine whose monotonic clock runs fast can be a second ahead of the others, so one wrong clock is enough, together with the partition.
The round uses the nodes' directories, which show a move only once it is applied. A range that moves on twice before the old voters that answer have applied either move could be missed. That was not reproduced.
