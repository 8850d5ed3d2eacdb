# The parts of Raft

## The problem

`raftgroup.Group` had 281 methods in over 30 files, and 108 were public. etcd's `raft` has 43. The files were small, but any method could change any field.
So no claim about the log or a quorum could be checked without reading them all, and the work on speed that comes next would have added more.

## The options

| option | what became of it |
| --- | --- |
| Embed each file's fields in `Group`, or give each part a pointer back to it. | Not built. The count would fall, and everything could still reach everything. |
| Cut `Log`, `Replicator` and `Tally`, as the review proposed. | Not enough. All three need the members, which would have stayed above them in `Group`. And `Group` would have kept over 120 methods. |
| **Five parts in layers: those three, `Config` and `Elector`.** | Built. |
| A package for each part. | Not built. The compiler would keep the layers, but every index and follower would have to be public, or copied across. |
| A pure core with inputs and outputs, like etcd's `Ready`. | Not built. It would change the order of effects, so traces could not show it to be right, and it makes a list for each round of each range. |

## The result

| type | methods | public |
| --- | --- | --- |
| `Group`, before | 281 | 108 |
| `Group` | 78 | 51 |
| `Elector` | 49 | 9 |
| `Replicator` | 81 | 20 |
| `Tally` | 43 | 5 |
| `Config` | 31 | 5 |
| `Log` | 55 | 12 |

Each also has the five methods of `wiring`, which they share. The package grew from 4,381 lines to 4,886, with its essay.

**The public surface as a whole hardly shrank**, from 108 methods to 102. Nearly every one had a caller. Fourteen were folded into four, and the five parts each need one to reach them. To go further, the callers must ask for less:
admission and the controller each ask Raft many small questions about its health, which one published summary might answer.

Each upward call had to become a result or be named. `Log.append` returns what it found in the entries, where it used to halt the replica and recount its members.
The tally returns a verdict, where it used to set a leader's timer or start a campaign. Three calls are left, in two small interfaces. A test checks that only a part sets its own fields.

## What it cost

A leader's state used to be allocated for each term. It now lies within the group, so there is one pointer less to another object. The parts reach each other by pointers within the group, which add no miss.
A late callback from an earlier term must now check the term, since a follower's memory is used again.

| | before | after |
| --- | --- | --- |
| a follower's group, in bytes | 704 | 1,648 |
| a leader's | 1,520 | 1,648 |
| what is prefetched of a follower's for each entry | 352 | 456 |
| allocations for a write, with the test's host | 7 | 7 |
| ns for that write: least, median and most of nine runs | 1,728; 1,825; 1,929 | 1,775; 1,886; 2,201 |

That write was proposed, sent to two followers, acknowledged and applied by one leader, all in the cache. The builds took turns on a busy machine, and the difference of 3% is within their spread.
It says nothing of misses among thousands of ranges, where the one or two more lines would show. That was not measured. Fitting a steady range into one line would begin by gathering the hot fields of `Log` and `Elector`.

## What showed that nothing changed

The simulator's traces were equal on 200 seeds after each of the seven commits, from "raftgroup: cut Log out of Group" to "raftgroup: open with an essay, and name files after what they do".
The package's 111 mutants were all run: 110 are caught, and one is a spare guard, as before.

A script moved the mutants with their code, and three then still applied but no longer compiled. One of those had landed in another function, which had the same few words.
The quick test sees neither fault. So after a move, run the mutants, and compare the function that each is in.

One test asks its question in another way. `TestPausedReplicaThatWasReplacedStandsNoMore` compared the replica's generation with the applied one, by a method that is gone.
It now requires that the descriptor which the replica has only passed over supersedes it.
