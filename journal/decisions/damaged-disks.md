# How a store knows that it is whole

> The part on who may outvote whom was replaced by [one rule for disputes](one-rule-for-disputes.md).

Every batch that the engine gives Pebble writes a receipt and takes away the one before, so a hole leaves two receipts where
there should be one. The Raft log and the engine each note how far the other had been synced, so a lost tail cannot pass for
a torn one. A store that fails these checks, or has a place that stays unreadable, is set aside, and is deleted only once the
ranges confirm that they have three good replicas again.

## The problem

A review flipped single bits in a stopped node's files.

- Pebble reads its manifest, the list of its tables, up to the first bad record, and takes that for the end. It deleted the
  table which the lost record named, and replayed the later write-ahead log on top. The node lacked 5,000 of 11,000 keys, said that
  it had applied everything, and answered current reads.
- It reads its last write-ahead log in the same way. A synced merge was lost, the range that had been merged away came back,
  and it acknowledged a write that then vanished. An old `state/` folder beside a new `log/` did the same.
- A missing table, a short one or a missing manifest made the node exit at every start. An unreadable sector made the
  store fail and reopen 93 times a minute.
- Opening hung on a nearly full disk, and closing hung after failed compactions.

Pebble is right to do as it does: from inside one file, damage at the end looks exactly like a power cut. Only something
outside the file can tell them apart.

## Finding a hole

| option | why, or why not |
|---|---|
| Read every key at start-up, against a stored digest | Start-up would take as long as reading the disk, and every write would update the digest. |
| Parse the manifest and the logs ourselves, strictly | It ties Seam to Pebble's formats, and says nothing of a file that is cut at a record's end, or lost. |
| Count the batches with Pebble's merge operator, and compare with the last batch's number | An ingested table is not ordered with the batches, so the count needs slack, in which one lost step can hide. |
| **Each batch sets its own key and deletes the one before** | Two small entries for each batch, which holds many writes. Start-up reads one short span, whatever the size of the store. |

The first three were rejected by argument, and not built.

A hole at the very front leaves no earlier receipt, so the first batch also writes a key that stays. An ingest has a slip: a
batch writes it, the ingested table deletes it, and the receipts in between list it as pending. A slip that is still there and
no longer listed is a lost ingest.

**A wrong first version.** After an ingest some batch must stop listing the slip, and it needed something to write. It wrote
the permanent first key again, which hid every hole at the front. The test that damages each file at twenty places found that
at its first run.

Pebble deletes the tables that its manifest does not name as it opens, before any check of ours can run. Opening it read-only first
would replay the logs twice. Instead the deletions are held back until the checks have passed.

## Finding a lost tail

The log must know how far the engine was synced before anything relies on that. Writing a record and waiting for its sync
would add a sync to every merge. But whatever relies on the engine and matters after a restart is itself in the log: an
admitted Commit, a dropped or truncated log, an acknowledged snapshot. So it is enough that each frame of the log ends with the
engine's durable step, taken after the frame's records were queued. That costs about 12 bytes a frame, and no sync.

In the other direction, each receipt holds the number of the log's syncs. That covers the log up to the engine's last batch.
The few frames after it are covered by the rule for [returning disks](returning-disks.md): the sync counter in memory shows
that they are missing, or there was a reboot and the store is not trusted in any case.

Both notes are taken after the sync that they speak of, so no power cut can make one false. One honest case needed care. A
killed process leaves unsynced records in the page cache, the next one builds on them, and a power cut then takes them away.
So the logs and manifests are synced before Pebble reads them.

## Damage, or a disk that refuses

Listing Pebble's errors had failed once already. The rule is now the other way round: if the disk refused no operation and Pebble
still cannot open, the fault is in the files.

A read error may pass. A network volume that is away fails every read, perhaps on all nodes at once, and setting those stores aside would
destroy a cluster that had lost nothing. So the place is read four more times, and between them a new file must be written,
synced and read. Only a place that fails on a disk that works counts as lost.

The log is opened first, and its frames carry the format's number under a checksum. So a folder in another format is refused
before anything is written, and a flipped bit cannot imitate one.

## Not hanging

Nothing can call back a writer that Pebble has stalled, and Pebble cannot close under one. The stall for compactions is now
Seam's own, and closing ends it. The pause after a failed compaction is off while Pebble opens, and ends by itself.

One wait remains inside Pebble. The flush of an ingest reads the tables around it, and if one is damaged it is repeated for ever,
also inside `Open`. No option turns that off, except one that makes every ingest hold up all writes for a flush. After ten
failures the engine counts as wedged. It can write nothing by then, so it is [left behind](../bugs/bug-wedged-engines-piled-up.md), and the node goes on.

## A copy is no second opinion

The node with the hole sent a snapshot to a second, and the two outvoted the healthy third. Holes are now found first, but bad memory
could do the same. Each replica therefore remembers the stores that its data was copied from, through splits, merges and restarts,
until a consistency check finds all three alike. A check is due at once after each snapshot, to keep that time short.

Without an independent pair the range is disputed. Refusing its reads was considered, but one wrong value would then stop a
whole range with no way out. It serves, sends no snapshot, does not move, and raises an alert. The price is that a follower which
falls behind the log stays behind until an operator acts.

The same hole also stopped both healthy nodes: a merge named the wrong leader's last timestamp, and they treated the difference as
impossible. They now take the later of the two, and live to vote.

## Keeping a way back

On three nodes an outvoted replica is rebuilt where it was, so its data must go first. It now writes its keys to a file
before the leader may remove it. That file, and a store that was set aside, stay for a day if there is room. They are never deleted
without the ranges' confirmation, even when the disk is full.

## What finds these

The simulator's seeds from 1,000,000,000 on give one node a bad disk. 700 of them passed, with 22,801 merges and 3,136 stores set aside.

| guard taken out | seeds that failed | the first | how |
|---|---|---|---|
| the check for a hole | 3 of 400 | the 9th | a wrong answer, or replicas that disagree |
| the log's note of the engine's last synced step | 9 of 150 | the 8th | a merge whose right range is no longer frozen |

At first 800 seeds did not find the second. Damage was so frequent that stores were always young, and a lost tail took so much
with it that older checks noticed. And a replica that could not apply the merge halted, and the run passed all the same. Now some storms damage
seldom, some damage is aimed at what a merge has just written, and a halted replica fails the run.

The storms also found these, each now mended.

- A disk that was damaged twice left ranges with four voters, two of them gone. Changing voters jointly cured that.
- A repair could drop a sound voter that was leaving or briefly out of reach, and keep the new store's predecessor, so that two of three voters
  were on the bad disk. A gone store now goes first, and next a silent one on the new store's machine.
- Two stores with a cut link relayed through their third, and found no other once that was replaced.

**A sound store was called damaged.** Seed 1000701325, at ad3f40e, cut the power of a store that nobody had harmed, and its receipts showed a hole.
The hole was real, and lay in the part of Pebble's log that had not been synced. A record's header had filled the last 11 bytes of a block, that sector was lost,
and the next block survived. Pebble 2.1.7 takes up to 18 zeros at a block's end for padding, so it skipped the record and replayed the later ones. Its newer log format has headers of
19 bytes and cannot be misread so, but a new database writes its first log in the older one. A new engine now leaves that log before it writes anything.
Without receipts the store would have come back with one batch missing from the middle, and nobody would have known.

**A wrong guess.** One seed could not open a store after a read error, and the suspicion was that Pebble takes such an error for the
end of a log. A mutant showed that it does not. The simulated disk had been failing reads beyond a file's end.

One node with 8,034 ranges and 2.0 GiB on disk answered 0.77 and 0.74 s after it was started, following a kill, on four cores with its files cached.

## What is left

- Damage to the logs of two nodes at once sets both aside, though they may have lost different blocks. A store with a bad
  table [waits until it can be spared](../bugs/f39-two-flipped-bits.md).
- No command reads a store that was set aside.
- A table's block is checked when it is read. The consistency check reads all live data, but only now and then.
- The storms on real processes cannot make a block unreadable. The simulator and `TestStoreThatCannotBeReadIsRebuilt` do.
- Runs of the simulator with a bad disk do not replay exactly, since what a file holds depends on Pebble's own goroutines.
