# Rebuilding a range that has lost its majority

> **This command was removed.** A range without a majority now [waits](lost-majority.md), or is [salvaged](salvage.md).

`seam range recover` never revives the old range. It gives each lost span to a new range, with one voter and a far higher generation, which takes over
the data of the best replica that is left. The rules that clear obsolete replicas then dispose of everything else.

## The problem

With two disks of a range lost, the third still held nearly everything, and there was no way to serve it. The hard part is that a range is seldom alone:
it may be frozen, hold a merge's Commit, be half of an open split or be in a joint configuration. And a survivor may be several splits and merges behind, so survivors overlap and leave gaps.

## The options

| | why not, or why |
| --- | --- |
| Force a configuration of one voter into the survivor's log, as etcd does | The survivor would then commit its whole tail. A merge in it may in truth have been aborted, and would claim keys that a living range holds. Each open protocol would need its own way to finish, and a stale survivor's bounds would be wrong. |
| Export the survivor and load it again | It needs a serving range to load into, and loses versions and request IDs. |
| **A new range over the old data** | Chosen. It needs nothing from the old range's state but its data. The cost is in range IDs, which are large. |
| Do it in a running store | Replacing a replica with another of the same keys would be a new exclusive step, beside snapshots and merges. |
| **Do it as the store opens** | Chosen. Nothing else runs, and it is one write. The node's other replicas pause for a restart. |

## The details that matter

- **The log's tail.** A follower hears of a commit up to 100 ms late, so the last acknowledged writes are in its log and not applied. They are all applied, and no change to the range is.
- **History ends.** A read at an earlier timestamp may already have seen a write that is now lost. The new range refuses such reads, and so never gives a second answer.
- **Range IDs.** The counter is in the first range, which may be lost. New ranges draw IDs at random from above 2⁴⁸. A rebuilt first range keeps its ID, and its counter leaps by 2³².
- **Order.** A replica is collected once a newer range holds its first key. A stale, wide survivor that is needed only for its right part is therefore rebuilt from before the left part is.
- **Interruption.** Nothing records progress. Rebuilt ranges have majorities, so a new plan leaves them out.
- **A span that only seems lost.** Stores answer at different moments, and a range may move meanwhile. An empty range over it would erase it. So a plan must come out the same twice, and a span starts empty only if the operator saw and allowed that.
- **A survivor that a living range counts on** is not touched. It is waited for until it has applied the split, or been replaced.

## How it is tested

The script `recover_from_a_survivor` forces six cases, and five mutants show that it notices a missing guard. `TestRecoveryAtBadMoments` copies a cluster in a storm just as a
change is on its way, takes two or three disks from the copy, and crashes nodes between the rounds of its recovery. The copy must become whole, with every acknowledged write outside the lost
spans. Inside them it checks only that the replicas agree. Over 400 seeds, 1,424 recoveries rebuilt 8,235 spans. Its first run failed in 3 of them, which led to
[counting only voters that bear a descriptor out](operator-commands.md#the-options).

Two tests run the command on real processes. By hand, rebuilding 8,001 nearly empty ranges on one survivor took 5.6 s on three shared cores. The first try had not ended after a minute,
as the store compared every survivor with every span.

## What is left

- Survivors of one generation are ranked by what they have applied, not by the length of their logs. That matters only if two survive, in a joint configuration or with a learner.
- A lagging replica that hears of its living left half may be cleared, or replaced by a snapshot, before any operator comes. If it was the last copy of a lost right half, that span had no survivor, until [remnants](../bugs/f23-last-copy-of-a-right-half.md).
