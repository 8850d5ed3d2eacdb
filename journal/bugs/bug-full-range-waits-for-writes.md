# A full range waits if its writes in flight pass the leeway

This bug is open.

It is fixed unless the followers that lack those writes are no majority, as when a node is also down or has just rebooted.

**Found by** the fixer of [the case of small writes](bug-put-in-flight-stopped-a-full-range.md), who left it.

**How it showed.** The disks filled while writes were on their way to the followers. If those needed over a quarter of what was free, their range served no current read or delete until a follower had room.

**The cause.** A follower whose disk is spent takes no data beyond that leeway, and every later entry waits behind the one that it refused. A larger leeway would only move the bound.

**The fix.** Those writes are not committed, and need never be. Once nothing has committed for two seconds, the leader asks an exhausted follower to stand (`raftgroup/shed.go`).
That is an ordinary election, so it cannot lose a committed entry, and the winner's log replaces the tail.

**The cost.** An election, after which the writes that were in flight are refused for want of room.

**What is left.** If the third node is down, the follower needs the leader's vote, and the leader's log is longer.
The range could serve its other keys only by committing entries out of order, which was not built.

**The test** is `TestPutBeyondTheLeewayDoesNotStopARangeWhoseDisksAreSpent`. `TestPutBeyondTheLeewayDoesNotStopARangeThatAlsoLacksANode` is expected to fail. Neither uses real processes.

**An attempt at the rest, which was taken out** (ca9f5ebe). After ten seconds the leader gave the follower its own vote, though its own log was longer. It demanded only all that it had committed, and all that it had from earlier terms.
The argument was that only a leader counts the entries of its own term. That passed the expected failure, the scripts and 200 seeds. A first version, which voted after two seconds, failed the script `full_disk_needed`.

A second reader found no flaw in the argument, and still took it out. It is an exception to Raft's rule for votes, which the models of returning disks and witnessed reads assume, and it had not run on real processes.
It also helped only until the leader restarted, since a new leader cannot tell whether the absent node had helped to commit those writes. That was too little to gain for a risk to committed data.

## With every node up

The last independent check of the promises found two more cases on real processes, each in two runs. In both, reads and deletes failed until space was freed by hand.

### Fixed: five replicas

It showed where one of five full disks had no byte free. The leader considered only the exhausted follower with the longest log, which is enough for three replicas. With five it fails in two ways:

- **That follower has the whole tail.** It and the leader are no majority, so nothing commits. But there is nothing for it to shed, so the leader asked nobody.
- **It cannot stand,** as when it cannot write its vote. The leader asked it for ever. This was the first guess, and has shown only in the simulator: a log's file is allocated ahead, so a vote usually fits on a full disk.

Now every exhausted voter that lacks some of the tail, and that a majority could elect, is asked in turn. The election is as ordinary as before, and each follower that does not stand costs two more seconds.

On five real nodes with disks of 300 MiB, one follower had six puts of 800 kB and 4 MiB free, two had 1 MiB, and one had nothing. A delete failed after 25 s in 3 runs of 3, and with the fix it succeeded in 4 of 4.
`TestRangeOfFiveShedsItsTailThoughTheLongestFollowerIsNoHeir` fails in both ways without the fix.

### Open: a follower reboots before the tail is shed

Its vote counts in full only once its return is committed, and that entry is behind the tail. Until then an election needs all three votes, and the leader's log is longer.
`TestPutBeyondTheLeewayDoesNotStopARangeWhoseFollowerHasRebooted` is expected to fail. The real runs below had 16 puts of 800 kB under way, and 1 MiB free on each follower.

| attempt | in the simulator | on real nodes |
| --- | --- | --- |
| None, and a plain restart in place of the reboot | | A delete took under a second, in 2 runs of 2. |
| None | The range waits. | The delete failed after 25 s in 2 of 2. A read of another key was served. |
| Ask a follower to stand, though one of its two votes does not count in full | It loses, and the old leader is elected again. The term rose from 2 to 66, and nothing committed. | It was not run. |
| Have spent followers take the tail, whatever its size | It passes, since those disks never really fill. | Both followers' stores stopped for want of space in 2 of 2, and the read failed too. |

Neither was kept. To count the rebooted vote in full could lose a write: that disk may be an old copy of one that helped to commit the tail. Only the leader knows that it did not, and its word is the attempt that was taken out above.

### Open: the disks fill before their nodes look

A node looks at a tight disk every 50 ms. Other files took all but 0 to 4 MiB of four followers' disks, while puts of 400 to 600 kB arrived within about that time. In 18 of 56 such runs a delete then failed for 15 s.
In the five whose logs were read, stores had stopped for want of space. Those may need room to open again, and count as nodes that are down.
