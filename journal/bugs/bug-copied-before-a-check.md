# A wrong leader was copied over both followers before any check

The last part of this, the known issue `copied-before-a-check`, ended when [remnants were deleted](../decisions/no-remnants.md).

## How it showed

Bad memory changed a value on the leader. Both followers were then moved to other stores, or fell behind and got snapshots. All three now agreed, every later check passed, and reads returned the wrong value.
One of 250 random scripts with a wrong value ended so. `TestWrongLeaderIsFoundOutThoughItsFollowersMove` shows it with no outage at all, by removing two nodes.

## The cause

A snapshot was taken on its sender's word. A check followed it, but came after the next move, waited for its turn at 4 MB a second, and needed three healthy voters.

## The fix

Making a copy destroys nothing. The step that cannot be undone is losing the last voter that is no copy of the leader. So the leader now checks the voters before any of them is dropped, and as soon as one has been refilled.

That check does not wait for its turn, has a queue of its own for its digests, and takes whichever voters are well, even if they are two. It has done its work once a voter that is no copy agrees with the leader, so one that is paused or slow holds nothing up.
If none does, the leader waits for them all, but only for 10 s beyond its own digest, and a minute in all. A voter whose store is gone is dropped at once.
A learner that is there when a difference is found may be a copy of the wrong replica, so it is dropped.
Removing a node is also how an operator settles a dispute. One that this check brings out would thus be settled at once, against the voter that was to go. So a removal that began before the dispute strikes out no opinion, and waits.

A check before each learner is added was tried first. It needed three digests, so a paused or full voter was never replaced, and it missed a fault between the check and the snapshot.

## Outages that overlap

A follower that is away when the other is refilled gives no digest, and when it returns the two have no entry in common. But every value that was written in its time, and that the snapshot can still be asked for, must be on it, and the same.
If the snapshot's history reaches back to that time, it must also lack no value that the follower then had. So a voter compares those as the chunks arrive, with each replica that the snapshot covers.
Its time ends before its first undecided hold, and a range that was rebuilt since is left out. A refusal counts as two digests that differ.

It is done only if no other voter is well, up to date and no copy of the leader. Otherwise that one is the better witness, since it has every key, and a wrong follower is simply overwritten, as before.
To look for false alarms, the simulator was also run with every voter comparing every snapshot. There was none in 320 seeds of four bands.

## Tests

They are in `scenario/vouch_test.go` and `mvcc/compare_test.go`. The mutants are `vouched-before-a-drop`, `vouched-after-a-copy`, `copy-vouches-for-nobody`, `tainted-learner`, `earlier-removal-says-nothing`, `last-witness-compares` and `contradicted-leader-stops`.

## Changed tests

The first script of `recover_with_transactions` looks for a hold one second after a recovery. The Resolve is sent by the simulator's caller, whose route still names a dead leader, and which
retries random nodes after random pauses. The new check changed those draws, and the Resolve arrived too late. The fix first made the wait three seconds, which [a second reader](#a-second-reader) undid.

## What it cost

Each voter reads the range once more for every move and every refill, and sooner than before. The move, and any split or merge of that range, waits for two of those digests. A repair can wait 10 s if the leader's only other voter gives none.
A voter that compares a snapshot reads its old data once. If it is the wrong one itself, and the third is down, the range now waits for the third, where it used to heal by luck.
`Change` has the new field `urgent`, `RangeState` has `tainted`, which a verdict sets, and `Party` has `was_leaving`. A leader asks its voters for their sources by a new control message. A snapshot's header has `compare`, and its refusal `differs`.

## No rule covers every case

A and B take some adds to a counter while C is away. B goes down, and A's counter goes wrong. C returns, and the range needs it for its majority, so A refills it. They take more adds, until the log that B lacks has gone. Then B returns.
There is another history, with no fault and with one add of a different amount, in which all three stores now hold the same as in this one. A rule that refuses either snapshot here refuses it there, and so stops a range that has a
healthy majority, or leaves it short for good. Only a log that is never truncated could tell the two apart. That part is a limit in the README.

## A replica that was dropped unseen

A replica was compared only with a snapshot of its own keys. One that missed the check, and was replaced while it was away, was dropped unseen when it returned. So were the keys beyond a snapshot, if the range had split meanwhile.
`TestWrongLeaderIsFoundOutByAReplicaThatWasReplacedWhileAway` showed the first, and `TestWrongLeaderIsFoundOutByAReplicaThatMissedASplit` the second. It takes a wrong leader, and outages of both followers that overlap, or that follow so closely that the check after the first refill did not end.

A fix was tried: a leader that nobody has vouched for neither splits nor drops a voter while one is away. Both tests then pass, and the range is disputed when that voter returns.
But the leader cannot tell that it is wrong, so every healthy range does the same. If one follower is refilled and the other is dead, the range never splits, and never gets a third replica, until an operator declares the store gone.
`TestRangeThatNobodyCanVouchForStillSplitsAndIsRepaired` fails with it, and so does the script `merge_with_one_store_away`. Restarting one node as another dies is enough for that, with no bad memory, and the next lost disk would then take the majority.
Nor does waiting stop a wrong answer while the voter is away, since two replicas serve all the same. So it was taken out. A bound on the wait would only move the hole.

## Comparing a replica on its return

So the range goes on as before, and it is the replica that waits. Before it loses keys that no snapshot is held against, it asks a voter that has them now for a hash of each value that was written in its time and can still be read.
Each must be among its own. If the voter's history reaches back to that time, they must be all of its own. They come in pages of 8,192 hashes or 4 MiB of data, and a range that was rebuilt since is left out.
Any voter will do: if it agrees, the replica's opinion lives on in that voter.

Keys are lost in four ways, and all four wait: the replica is collected, a snapshot clears what lies beyond it, the snapshot for a new replica subsumes it, or it applies a split whose right half has already removed it.

**Who compares.** A voter that was dropped with no digest, while nobody vouched for the leader. The sources of the replicas cannot show that afterwards, since three copies that agree forget theirs. So the descriptor notes the generation, in `unheard`, which splits and merges pass on.
A replica from before it compares, and an ordinary move costs no message. A voter of a right half that it has missed compares too, unless two others name sources that are independent. They do so in their word that they keep the keys.

**What follows a difference.** A voter's objection counts as two digests that differ, as for a snapshot. One that went unheard becomes a party to a dispute at once, and is not outvoted. It clears its keys only once the log has that, and it has saved them.

The tests are at the end of `scenario/vouch_test.go`. The mutants are `unheard-voter-is-noted`, `unheard-until-removed`, `unheard-outlasts-a-merge`, `copies-excuse-no-witness`, `compared-beyond-a-snapshot` and the three whose names begin with `compared-before`.
To look for false alarms, the simulator was run with every dropped voter noted as unheard, and no comparison excused. There was none in about 9,800 pages of 300 seeds.
Of 300 seeds of the finished code, 5212 failed: a range that had been merged away elected a leader on a restored disk, with the votes of two empty replicas. One of those stores had never heard of the range, and the other had been restored earlier.
A script elects such a leader without this change too. There it committed nothing, and refused a read.

**What it cost.** Such a replica and one voter each read those keys once more, and a snapshot that would clear them waits for that. If no voter gives its values the snapshot waits 10 s, and then for a remnant, which needs room.
A replica that went unheard, and is in nobody's way, stays until it has an answer, as if it were still away. If it is the wrong one itself, it stops a range that was right until an operator removes its node, where it used to vanish by luck.
`Descriptor` and `MemberChange` have the new field `unheard`, `Custody` has `sources`, and there are four new control messages. The store's format is now 13, and the protocol between nodes 16.
A tester then found that [a return after many splits was slow](bug-slow-return-after-many-splits.md), and that [`seam check` passed such a dispute](bug-check-passed-a-disputed-range.md).

## What is left

A replica cannot wait for ever where another needs its place, since the range that has its keys may be lost, and would then take a healthy one with it. It saves a remnant and goes: after a second if it is a voter of that range and no other will even say that it has the keys, and otherwise after 10 s.
Nothing compares that file later, and it is deleted like any other once the ranges are whole. `TestWrongLeaderIsFoundOutByAReplicaThatNobodyAnswered` shows the wrong answer that follows. Beyond the wrong leader and the two outages, it takes a third fault, in which one range reaches the node and no voter of the other does.

That is not impossible to fix. The store would have to go on comparing from the file, across restarts, keep it until then, and object as a party that may by now hold a copy as well. That was not built.

Nor can any rule help while the only right replica is away, or once its disk is lost. Take one history in which A's value goes wrong before it refills B, and another in which a client wrote that very value and nothing went wrong.
A and B hold the same in both, once the log has gone. So whatever refuses a read in the first refuses it in the second, where a healthy majority must serve.

The comparisons also leave out holds, decisions and the records of request IDs, which only a digest covers.

## A second reader

Two bugs were found and fixed: [a wrong answer after a removal that waited](bug-earlier-removal-outlasted-its-node.md), and [a comparison that took far too long](bug-slow-comparison.md).

**No false contradiction was found.** The comparison was read against collection, span deletes, late holds, reserved adds, splits, merges and rebuilt ranges. The simulator was run again with every voter comparing every snapshot, and a refusal made to panic.
There was none in 200 seeds of five bands, nor in the tests of recovery and the scripts, but for two that plant a wrong value.

**An operator can end a dispute whose party was already leaving.** Cancelling the removal and beginning it again a few seconds later does, and so does a removal by force. Beginning it again at once does not, as the leader never sees the gap.
If the third voter has given no digest, the dispute also waits for that.

**The cost on real processes** is mostly within the noise of one run each, on three shared cores. These ranges are small, so the digests of large ones are not in it.

| scenario | before | after |
| --- | --- | --- |
| `fold`: 2,000 emptied ranges merge | 10.6 s | 8.6 s |
| `fold-one-down`: the same, and then the node is whole | 11.9 s, 2.1 s | 11.6 s, 2.0 s |
| `grow`: 3 nodes grow to 12, and then 9 are removed | 52.8 s, 12.2 s | 37.6 s, 11.7 s |
| `scattered`: 400 ranges on different stores merge | 18.9 s | 17.9 s |
| `rebuild`: a dead node's replicas are rebuilt, 15 s of which is `node.dead-after` | 16.7 s | 17.2 s |

One step is slower. After `scattered` has split its 400 ranges by hand, nine nodes took about 13 s to be balanced, against 7 s, as the medians of five runs each. In the pair that was traced no check timed out, and a learner
became a voter as soon as before, in 20 ms. Fewer replicas had moved during the splits, which left more for afterwards.

**The changed script was less strict**, since a hold could stay three times as long. It waits one second again. The new command `routes` first tells the simulated callers who leads, which takes away the luck and leaves the system's part as it was.
Of 60 seeds, 10 were late without that command, and none with it.

The other changed tests only add demands, and the expected failure that became `TestWrongLeaderIsFoundOutThoughItsFollowersMove` is stricter. The one that is left now reads on B and not on D, which a fix need not make a member. Both are copies of A.

## A later reader

With `routes`, the script `recover_with_transactions` has its first limit and its first answer again. It no longer requires a caller to find the rebuilt range unaided within that second, which was luck of the draw.
The expected failure that reads on B is as strict as on D: it was run, and fails on the wrong value, as does that of the split.
