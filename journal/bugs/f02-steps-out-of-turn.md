# One client's steps made the replicas differ

## How it showed

A client that was limited to its own prefix sent three steps of a transaction in an order that no coordinator uses. After any node had restarted, the replicas
applied different writes of one entry, and those were other clients' writes: 200 acknowledged adds became 5 (P2, P4, P56).

## The cause

The client is the coordinator, and replicas trusted its steps to make sense. Three kinds did harm.

- One Commit put a key and deleted a span around it, so the key got two versions at one timestamp.
- A Commit wrote a key within its own attempt's hold on a span. A Resolve then named an earlier timestamp, and wrote beneath it.
- Two committed adds with one nonce, timestamp and leg number shared a record, so a restart lost one of them.

The cache takes the last version that was written for the newest, and the disk takes the latest. So a restart changed what a key held. That changed how many bytes an entry
handled, which decides [where it is cut short](../decisions/hostile-writes.md).

## The fix

Replicas judge the steps themselves (R26).

- A Commit whose chosen writes, with those of its own holds, would write a key twice is barred. Such a Resolve counts as an abort. It cannot be refused outright, since a recovery would
  bring the same outcome for ever.
- A Commit that has a key in common with its own attempt's holds resolves them in the same entry. Honest coordinators send those too, when a span goes on into another range, so they could not be refused.
- A hold's record is named by its key and its birth too.
- Beneath all that, `Batch.Put` refuses a version at or before the key's newest. That error stops the store before anything is committed. No step is known to reach it.

The cut of an entry still rests on the bytes that it handles. Those are of values that a read could see, which are the same on every replica once versions are in order.

## The tests

`TestArbitraryStepsLeaveUnlikeReplicasAlike` gives one random log to four replicas. One keeps its garbage and its cache, one collects, one restarts, and one takes snapshots. It compares
every answer, the work counted, the holds and the recent history, by get and by scan. `TestRandomStepsLeaveReplicasAlike` sends the same writes to whole stores, which restart and check each other. `TestStepsThatWriteAKeyTwiceChangeNothing`, `TestResolveCannotWriteBeneathItsOwnCommit`,
`TestEveryHoldHasARecordOfItsOwn` and `TestVersionAtOrBeneathTheNewestIsRefused` show one guard each.

## What it cost

The records of holds have a new name, which is longer by the key and 8 bytes. A write has already looked its key up, so the engine's check costs a comparison. A span delete
of up to 32 keys looks each up once more.

## Changed tests

Two tests wrote versions out of order on purpose, and now use `Batch.Damage` for it: the simulator's `corrupt`, and `TestDirectReaderFindsANewerVersionInALowerLevel`.
`TestBufferedEntriesAreFoundWithoutTheCache` wrote one version in each round, and now has a key for each. They expect what they did.

## A second reader

The generator was widened for one run of 12,000 seeds: outcomes up to 30 ticks old or 12 ahead, one to four nonces, attempts that last, three legs, open spans, the empty key, and five places to split.
No replica differed, and nothing reached `ErrOutOfOrder`. Reading each path to `Batch.Put` found no way either. But steps could still
[take memory without bound](bug-small-steps-with-large-outcomes.md), which is now mended.

The three changed tests are as strict as they were. Each needs a version that the engine now refuses, or a key of its own, and expects the same.
