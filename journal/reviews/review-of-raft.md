# A review of Raft, and of what stands on it

A reader who had not written it went through `raftgroup`, `readindex`, `rangestate`, the controller, the replica's lifecycle, the store's workers, snapshots, the log and the links.
**It found no lost write, wrong answer or crash.** It found [a diverged leader that never handed over](../bugs/bug-diverged-leader-could-commit-nothing.md), and [two ways for a dispute to stick](../bugs/bug-dispute-stuck-in-a-repair.md).

## Storms with faults that the simulator lacks

No seed had ever made replicas differ, or paused one on purpose. A copy of the simulator was given these, beside its usual faults. The copy is not kept, since a dispute needs an operator to end.

| added | seeds | outcome |
| --- | --- | --- |
| Packets lost or held by kind and range; copies sent up to 8 s late; a fault every 60 to 400 ms. | over 400 | All passed. |
| Replicas paused or halted at a restart, on any node. | over 600 | All passed. |
| A record that no request can see, planted in one replica after another; drains; an operator who removes dissenters. Half also had the faults above. | over 2,000 | The bugs above, and the waits below. |

In all of them, half of the exclusive steps were put off until other workers had run, as real threads may. The usual simulator runs them at the end of their round.
Most of the seeds also had a first version of [the checks around a copy](../bugs/bug-copied-before-a-check.md). About half kept a disputed range's whole log, so that the first wait below would hide less.

One or two in a hundred of the last kind ended in a wait that is by design. Some thirty of those were read, and not all:

- A party to a dispute had fallen behind the log, and no leader may overwrite it (R22). The dispute then lasts until that node is removed. If another voter has also rebooted, the removal must be forced, which the guide now says.
- A range on three nodes had dropped its diverged voter, and lost a disk before the new one had joined. That is two bad replicas of three.

A leader may also add and drop a learner every few milliseconds, on a store that its heartbeats call exhausted and gossip does not yet. That ends with the next gossip, and costs only entries.

## What held, by reading

Reads and their witnesses across transfers, joint changes, splits and merges; a seal beside a Resolve that lands beneath the closed timestamp; an acknowledgement and an overwrite in one batch of the log;
a crash between an install and the log's reset; a stale Commit in the log of a store whose right range has thawed; collection and clearing beside an install; thresholds of request IDs through a merge;
a view published in the middle of a round; messages that are recycled, or arrive by an old connection; and the calls that a closing store holds.

## Delayed threads

Six of [the storms](../decisions/delayed-threads.md) were played on four cores, and none gave a wrong answer. `gate`, `clearing`, `lifecycle` and `replication` passed. `fetch` passed on a disk; in memory it had made no fetch.
`transactions` served too little in each of three runs, as it does on `2fe6910f`. A node has two workers there, and its delays add up to as much as the length of the run. With eight workers on the same cores it passed.

## A slow voter, and a range that keeps splitting

A range of 8 KiB split 13 times a second for 30 s, while a voter that had been away was slowed.

| the voter | ranges that it lacked, of about 420 | level again, after the writes ended |
| --- | --- | --- |
| links or disk slower by 10 ms; snapshots of up to 70 ms | 0 or 1 | at once |
| links slower by 30 to 150 ms, or disk by 30 to 400 ms | 4 to 30, and no more as time went on | 0.5 to 2.5 s |
| links slower by 400 ms; one snapshot in 150 or 400 ms | ever more, up to 320 | 25 to 121 s |

So snapshots can indeed be overtaken for as long as the writes last. But each is installed, and the voter then trails by about the time that one takes, as a slow follower trails in any log.
It falls further behind only if ranges are made faster than it can install them, and putting splits off would make no fewer. That is no hang, and nothing was changed.

## Two blind checks

**A seal that ignores holds.** In the scenario `held-scan` a caller dies after its Commit, the home's key is read, the home's leader is paused, and the held key is scanned.
It failed each of four runs without the guard, and passed each of ten with it. CI does not play it, and the simulator's script still covers the guard there.

**A node's client that ignores a witness's term.** Every current read of one key that a node makes for the etcd API is covering. It is answered only by a replica whose closed timestamp has reached every
acknowledged write, and such a replica has that write (R1), deposed or not. So no run can show a stale read, unless some range has lost its majority and the read is at a provisional timestamp.
That case has no scenario. The code is the Go client's, for which `deposed` catches the fault.

## The seed that made no progress

The 1,300 seeds from 2,000,000,000 were run again at `ec321d33`, the commit that [reported it](../decisions/identity.md). It is 2000000932. Its log says "C, G, H: slow node, which lasts", but only the first of those is slow.
C led an idle range with half a second of history, so each current read needed a fresh entry, which was too old again by the time that it committed.
The very next commit, `0ab35404`, fixed that. With that fix switched on at the moment when progress is demanded, the seed tells the same story and passes. The script `slow_leader` guards it.
One other seed, 2000000331, panicked in the simulator itself, which `f77756ae` mended.
