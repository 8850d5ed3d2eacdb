# A reading of salvage's tails, and of the stricter count

A second reader looked for schedules that lose a write, duplicate or drop a key, or pay twice. There were two, both with a split in a tail:
[a settled split](../bugs/bug-salvage-of-a-settled-split.md) and [a cut of one half](../bugs/bug-salvage-cut-one-half.md). Their tests run the real plan, settling and evaluation on stores that are described by hand. Neither was played in the simulator.

The rest held by reading alone. No test was written for it.

## Salvage

| schedule | why it holds |
| --- | --- |
| A deposed leader's split, or its merge's Commit | Its offer is a minority's, and support is weighed first. |
| One survivor has applied a split, and the other has logged it or missed it | The right half's own replica is elected. The wide one is outranked. |
| One has applied a merge, and the other has the right range | That range is superseded, and the tombstone takes away its majority. |
| A merge and then a split or a merge, in one tail | Each right range is pinned (R9). A frozen one is a minority's once the attempt is no longer open. |
| A Thaw in one tail, and a Commit in the other | A Thaw follows a committed Abort, so no majority elects that Commit. |
| A move at any of its four entries, with one disk lost | Each set of voters since the last known commit still has a majority. |
| A store ends between installing a snapshot and resetting its log | Loading aligns the log in memory, before its end is read. |
| An acknowledged Commit in a tail, whose ID's record has expired | A generated ID refutes nothing, and a caller's only if the attempt is later than the threshold. |
| Offers that overlap | One map is assigned from an offer of all the keys, so each key has one source. |

The last of two voters is called a minority, though it has every committed entry. That errs towards doubt, and was left.

## Quorums and placement, since 9dd52c34

| change | why it holds |
| --- | --- |
| The count | Two of three with an unrecorded word are short even if the third is gone. Two voters need both words. |
| Dropping a voter that is gone | It goes through a joint configuration, which needs both of the others. It never leaves fewer than two. |
| No vote for a log that ends before a known descriptor's entry | That entry is committed, so no candidate that could rightly win is refused. |
| No remnants | A replica waits only for a higher generation. A snapshot's wait has a deadline, after which it is refused, and its owner deletes what was staged (R13). |

The conversion of an older format within a tail was not read, nor the controller's changes to consistency checks and thresholds.
