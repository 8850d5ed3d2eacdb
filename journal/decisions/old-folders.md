# How do the folders of 9dd52c34 open for ever?

A store marks its replicas when it is first opened. A marked range's entries go to a frozen copy of the old code, until its next leader's first entry converts it.
It is all in [internal/kv/legacy](../../internal/kv/legacy/legacy.go).

## The problem

Every replica evaluates every entry. After a kill, replicas have applied different prefixes, and no store knows which of its last entries are committed.
The next release deleted gaps, traces and eras, and finds request IDs under other keys. An old entry that met the new code would give another result than it had on its peers.

## The options

They were weighed by argument.

| option | what is wrong with it |
| --- | --- |
| Demand a clean stop, with every log applied. | A node that was down or killed could not be upgraded, and 9dd52c34 has no such stop. |
| Each store applies its log and converts itself when it opens. | It would apply entries that are not committed, and still be sent old ones that it lacks. |
| Converted leaders send every follower a snapshot. | It copies all the data twice, and the leader's own tail is still old. |
| A version in each descriptor, raised once the range's splits and merges are over. | Ranges serve in both formats meanwhile, so reads, merges and the controller must know both. |
| **A mark, which the term's first entry ends.** | About 2,650 lines are frozen, beside their generated messages. |

A leader serves only once its first entry is applied, so nothing that answers a write knows the old format. Entries need no new tag, since all those before that one are old.
A frozen range must not change, so its Thaw converts it, and a merge that was open is aborted unless its Commit was logged.

The frozen code has its own messages, so the live ones have lost their dead fields. What it still shares is `mvcc`, the records of holds, and what `rangestate` does with a change.
Whoever changes those must extend `legacy`, and the tests below say so. Three unread fields stay in `Change` and `Party`, since a replica halts at a field that it does not know.

No plain file names the format. `CLUSTER` and `PEERS` have a version byte, which 9dd52c34 reads before it opens the store. Raising that first makes it refuse with no byte changed.

## Earlier recoveries

The first design turned only a range's own gaps into doubt. That could pay twice. If a transaction's home lost its decision, a sound range dropped its hold on the request ID, and has no record, while another range may have applied its leg.
Traces used to catch that. So every range of a recovered cluster gets the doubt, unless the recovery is older than `request.keep`. A store with no gap does not know that time, and assumes the worst.

## What the tests found

| test | what it found |
| --- | --- |
| Four archives from the real program: two killed under load, after `range recover`, and after `init --force`. In three, one node is a round of writes behind. | `seam check` compares only values, and passed while the ranges' own digests differed. The test now waits for those too. Two mutants survived, since the first archive's open merge had its Commit in a log. The archive `frozen` has none. |
| 40 histories of 300 arbitrary steps, with the states that the original code reached. They cover 88% of the frozen statements. | Clipping traces when they are next read is not the same as clipping them at the split, for an empty span. |
| A power cut at each of the first 600 steps (`-crash-every 1`, 205 s). | [Holds were not saved](../bugs/bug-holds-of-old-entries.md). The five steps that CI samples had passed. All 600 pass now. |

Reading found one more. A range is read for dated records only if `DatedSince` is set, and a collection that ran beside an old entry could unset that, as `DatedBytes` was not carried over.
`TestCollectionDoesNotHideADatedRecordThatCameMeanwhile` failed until it was.

## Times

Three nodes shared four cores with other work, and were killed under load. Each figure is from one run.

| what | until every range had a leader |
| --- | --- |
| 9dd52c34 again, with 1,112 ranges | 2.0 s |
| The upgrade, with 2,251 ranges, 2.8 million keys and 800 MB on each node | 2.3 s; `seam check` had passed after 9.0 s, and 704 comparisons found no difference |

Converting one key's 10,000 dated records took 34 ms, and 2,000,000 took 5.8 s. That is near the most that the default `request.max-bytes` allowed. The worker's other ranges wait meanwhile, once.
