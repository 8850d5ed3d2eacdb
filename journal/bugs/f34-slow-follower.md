# F34: a slow follower took snapshots for ever

## How it showed

A node that kept up with the log could not catch up once it had been away. It installed snapshot after snapshot of the same ranges. That
took only an install of over five seconds, or a queue of small ones: 32 at once, at three a second.

## The cause

A receiver sent `WAIT` only while a transfer was waiting for its turn, and not while its own disk worked on it. The sender gave up after
five seconds, and its leader let go of the log. So the snapshot was too old by the time that it was installed.

Behind that was a second timer. The log was held for two seconds after an install, whether or not the follower had replayed it by then.

## The fix

- The receiver sends `WAIT` while it checks, stages and installs too.
- It must not do so for ever, or a hung disk would keep a sender's slot and its pinned data, and a learner on it would never be given up.
  So it stops if one step takes 15 s and twice as long as any has lately. A disk that is slower still loses its first snapshot, and
  the next gets the time that it needs.
- The log is held until the follower lacks no more than half of `log.max-entries`, or its store falls silent. While the logs are over
  `log.max-bytes`, that lasts only as long as the follower keeps getting on, and five minutes from the snapshot at most.

## The tests

`TestFollowerCatchesUpThoughAnInstallTakesEightSeconds`, `TestFollowerCatchesUpAtThreeSnapshotsASecond` and, on real disks,
`TestSlowNodeCatchesUpAfterARestart`. `TestFollowerCatchesUpThoughEachStepTakesHalfAMinute` shows the growing patience, and
`TestFollowerCatchesUpThoughItIsSlowToResumeAfterASnapshot` the second timer. No transcript changed.

## What it cost

A sender now waits 20 s for a receiver whose disk has hung, and not 5 s. A follower whose install takes over five minutes, while the logs
are over `log.max-bytes`, still needs another snapshot.

## A second reader

The holds on the log were read, and their mutants are caught. Nothing was found.
