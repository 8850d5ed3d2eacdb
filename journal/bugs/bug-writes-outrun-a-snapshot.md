# Fast writes make each snapshot come too late

This bug is open.

It is the cost of [keeping the logs within their setting](bug-logs-outrun-their-limit.md), and its name is `writes-outrun-a-snapshot`. It is fixed for callers that slow down when their answers do.

**How it showed.** A range wrote about half of `log.max-bytes` during one snapshot, which at the default is 1.1 GiB. Its writes then stopped for up to 4 s. If the follower needed longer, the log was truncated, and it needed another snapshot.
That repeated until the writes slowed down, against B10. The independent test of the Raft fixes showed it with one restart, `snapshot.rate=1MiB` and a setting of 32 MiB.

**The fix** is in `raftgroup/ration.go`. Once a snapshot has come too late, the leader knows how long one takes. During the next it *rations* the range's writes, to a quarter of the setting in that time.
Single writes wait their turn at the leader. A transaction's steps cannot, since its locks would be overdue, so its coordinator keeps its answer back instead. The ration delays no attempt by over 3 s, and refuses none.

A follower that is slower than the writes falls behind again whatever is done. So a spell of rationing ends after three snapshots, or if the follower falls silent, and a rest four times as long follows it.

In the first case, on real processes, the follower now catches up with its second snapshot and stays level.

**The cost.** In that case the range took 1.6 writes a second in place of 47, for 90 s. A follower that is too slow for good costs that for up to a fifth of the time. `StepReply` has a new field, which older nodes ignore.

## Attempts that failed

- Writes waited twice as long for each further snapshot, up to five minutes. Beside a follower with a link of 1 MB/s, the healthy majority took no write for 4, 8, 16 and then 32 s, and puts failed after 20 s (`slow-follower-stops-writes`).
- Writes over the ration were sent back after a second, to be repeated. They then lost their turn: with 32 callers, a put failed after 20 s.
- A follower's silence ended the rest. A thin link makes it silent every few seconds, so the range was rationed nearly all the time.
- Writes waited for the ration however long that took. With callers that never wait, the follower then caught up. But 244 of 1,859 writes failed at a deadline of 20 s, where none does with the limit of 3 s.

## What is open

Callers that have so much under way that 3 s for each write still fills the logs. At the default setting, a snapshot of a minute would need about 55 MiB under way in one range.
To slow those further is to leave requests unanswered (Z13), and to keep their entries in the logs is to pass the setting. A fix would have to keep them somewhere else, which was not built.

**The tests** are `TestWritesAreRationedUntilASlowSnapshotIsOfUse`, `TestTransactionsAreRationedUntilASlowSnapshotIsOfUse` and `TestSnapshotsThatKeepComingTooLateStopWritesOnlyBriefly`.
**The expected failure** is `TestSlowSnapshotIsOfUseThoughWritesWouldFillTheLogsMeanwhile`, whose callers never wait.
