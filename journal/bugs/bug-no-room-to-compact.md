# A disk that is far past full can be left with no room to compact

This bug is open.

It costs availability, and no data. Most of it was fixed in steps, of which [the last](#spent-ballast-comes-back-first) is at the end, with what is left.

**How it showed.** `TestFullDiskDoesNotStayOverloaded` failed in CI, and then in 2 of 26 runs on a crowded machine. It usually takes 2 s, and those runs waited a minute, so it is a hang and not slowness.
A user would see a store whose free space is down to about a quarter of its reserve go on refusing writes, and deletes too, until an operator makes room.

**The cause,** from the state of one such run. [Cutting a refused compaction](f33-deleting-filled-the-disks.md) divides tables, and a divided file keeps all its room until every part of it is gone. Those
files held 1 MB that nothing used, out of the 2.25 MiB that had been free. That left 350 KB for compactions, which is about one table. Level 0 stayed at 36 sublevels, with 38 compactions refused and none running.

**What was not done.** Letting compactions take more of what is kept for the logs would only move the edge, and could fill the disk to its last block. A fix should finish the parts of a divided file before it cuts another.

**Changed tests.** The test is as it was, but that it is marked as expected to fail. So no test that must pass now shows that level 0 shrinks on such a disk.

## A second reader

The test hung for two reasons. [One is fixed](bug-receipts-passed-for-a-backlog.md), and had nothing to do with room. The one above is real, and remains: it hung 2 of 300 runs after that fix, where the two together hung 2 of 64.
Both had several MB in level 0, and divided files that kept over 1 MB unused. Less was free than compactions must leave, so every one was refused.

**An attempt that failed.** Pebble shuns the tables below level 0 of a refused compaction for 30 s, but not for compactions that are asked for. So `Reclaim` was made to sweep an idle, overloaded engine in
key order, a piece at a time, which should finish each divided file as it passes. That hung 5 of 180 runs, and was dropped. It made more cuts, and Pebble's own compactions, which go first, can take one part of a divided file and leave the other.
A fix must probably hold those back while the sweep runs, or cut only for level 0. Neither was tried.

**Changed tests.** The case of `TestFullDiskGetsItsSpaceBack` that begins with as little room hung in 3 of 533 runs. The state of those runs was not recorded, so the same cause is likely and not proved.
It is now `TestDiskBelowWhatIsKeptFreeGetsItsSpaceBack`, unchanged but for the mark. So no test that must pass now needs the cutting of refused compactions.

That case hung 3 of 191 runs before the fix of the depth, so that did not cause it. With half the reserve free it passed 300 of 300.

The case with the whole reserve free once reported a peak above the disk's size, as did a trial that measured 10 MB above it. By reading, a measurement that began before the test shrank
its disk could be stored after it. The test's disk now excludes that with a lock, and every demand is as it was.

## Why no order of cuts can fix it

The tables of level 0 lie in sublevels, and each flush of scattered keys adds one that spans the same keys as the last. Pebble takes all the sublevels of a span into one compaction, up to 100 MiB at least, and has no option for fewer.
A cut makes that span narrow, but a file is freed only when all of its width has been rewritten, and by then so has that width of every other sublevel. So before the first byte comes back, the disk must hold a
second copy of one table from each sublevel. That is why the sweep failed, and the two ideas above would fail too. Both of the rare hangs that were examined had such a backlog.

`TestBacklogThatIsLargerThanTheRoomIsCompacted` builds one on purpose, and so shows the bug every time. With 32 sublevels of 6.4 MiB in all, and 1 MiB to be kept for the logs:

| free | level 0 shrinks |
| --- | --- |
| 2.25, 4 or 6 MiB | not in 40 s, and the cuts leave about 1 MB free |
| 8 or 12 MiB | within half a second |

So the room that is needed is one table for each sublevel, and making that much by hand should end the wait. A table is a quarter of a memtable, and the reserve is at least 16 memtables on a disk of up to 8 GiB.

Three things could remove the need, and only the last was tried. Pebble could be changed to compact only the oldest sublevels. The dead parts of a divided file could be punched out, but a mistake there would destroy
data. Or the engine could keep a file as large as that need, which nothing else could then take; that would cost every disk the room at all times.

## An attempt with ballast

A trial build kept files of a table's size: one for each sublevel, four more, and as many as the logs' share takes. It made them only while the disk was not full, and deleted them all at the first compaction that was refused.
Each trial had 32 sublevels on the tests' disk in memory, and so about 10 MiB of ballast, which is more than that disk's reserve. That ballast was made to stay while the backlog was built.

| what else takes the disk | level 0 shrank |
| --- | --- |
| files that leave half the reserve, a quarter, or nothing, once | 30 of 30 |
| a writer that takes 64 KiB each millisecond | 10 of 10 |
| a writer that takes all that is free each millisecond | 0 of 10 |
| `TestBacklogThatIsLargerThanTheRoomIsCompacted`, which fills it before the backlog and again after | 0 of 10 |

The two tests that hang only now and then passed 114 and 110 runs, which is too few to tell at their rates.

So ballast gets a node out once, but not always. Once it is given up, the room is anybody's, and it cannot be made again while the disk is full. To be sure, the tables and both logs would all have to be written into
files that are never given back. The trial was dropped, as it leaves the expected failure failing, and every store would hold the ballast at all times. It was not run with whole nodes or on a real disk.

## The fix: ballast

The engine now holds room back in files of its own, `state/BALLAST-N`, which are allocated and never written. It gives them all up when a compaction has been refused and room is still short, and as it opens on a disk
with less than compactions must leave. It makes them again once nearly two reserves are free.

The trial's ballast followed the backlog. This one is there before any: three quarters of the reserve, which on a disk of up to 8 GiB is 12 memtables or more, which is meant for a table from each of 32 sublevels with the logs' share.
It is at most a quarter of the store's tables, and a store that takes less than a 16th of its disk has none, so that many small nodes on one disk hold nothing back.

A second cause was found by reading. Below the reserve the Raft log made no spare file, and its last file is freed only once a spare has followed it. So every delete that a full disk took made the log grow, for good.
One small spare is now allowed when the last file is about to grow.

**The tests.** The three that were expected to fail are ordinary tests again, on an engine with ballast. `TestBacklogThatIsLargerThanTheRoomIsCompacted`, `TestDiskWithNoRoomAtAllGetsItsSpaceBack` and
`TestLogOnAFullDiskDoesNotGrowForEver` fail every time without the fix. The other tests of room run without ballast, as they did. The four with ballast passed 200 runs each on a crowded machine.

**A wrong first version** gave the ballast up only as `Reclaim` began, and hung 4 of 24 runs. `Reclaim` was then waiting inside Pebble, behind the very compaction that was refused. `Tidy` now does it meanwhile.

**Changed tests.** The test of the backlog now waits for up to a minute, as the others do, where it gave up after 5 s to fail soon. It also counts the keys afterwards. Its old form, without ballast, is the expected failure.

**The cost.** A disk holds up to 9% less data, and 768 MiB less at most. A copy of the folder includes the ballast, as zeros.

**What is left.** A store that takes less than three eighths of a small disk, or less than 3 GiB of a large one, has less than the whole ballast. `TestBacklogIsCompactedWithoutBallast` shows that, and is expected to fail.
Such a disk is mostly full of other files. To cover it, every node would hold back up to as much again as it stores.

A program that takes each byte as it is freed takes the ballast too. No store could get its space back beside that, since whatever a delete frees is taken as well. A file system that compresses or shares blocks may not honor the allocation.

## A second reader of the ballast

The original tests of F3, F23, F33, F34 and F49 pass. A real node on a disk of 256 MiB passed `seam check` with its ballast, started once the disk had been filled to the last byte, took deletes, and got their room back.
[Three faults in giving it up](bug-ballast-was-not-given-up.md) were fixed.

**The whole ballast is not always enough.** The backlog of the test is not compacted if less than 2 MiB is free besides. With the proportions of a larger disk, 32 sublevels of 0.4 memtables each were compacted with
nothing else free, and those of 0.6 were not. `TestBacklogThatIsLargerThanTheBallastIsCompacted` shows that, and is expected to fail. Smaller tables in level 0 would need less, and were not tried.

**The test of the backlog still hung,** in one of about 120 runs with 8 or 16 threads on starved cores, and in none of about 200 with two. Its load could outrun the compactions, and then left up to 19 MiB in
level 0, where it usually leaves under 3. That is the open case above. The one hang whose state was recorded began so, and with such a level 0 made on purpose the test was still waiting after 8 s in 3 of 6 runs.

**Changed tests.** The load that all the tests of room begin with now waits for the compactions after each memtable, so the machine no longer chooses their backlog. Their data, room, time limits and demands are as they were.
After that the test of the backlog passed 457 runs on starved cores, mostly with 16 threads, and the others 44 each. A hang is still possible in principle, since Pebble chooses the order of the pieces.
The earlier changes are sound: the minute is the limit that the other tests have, and the old form of the backlog's test is still there as an expected failure.

## Why the ballast was not enough, and the tests hung

The room that is needed is not one table of each sublevel, but that much for each cut. Pebble takes the deepest piece first, wherever it lies, so each piece leaves half-dead files at both its ends. In the runs that hung, nearly every
file of level 0 had been cut, and what was dead in them had taken all the room. At worst the need is a second copy of level 0. The rare hangs of the tests were the runs in which the order was bad.

Pebble's own compactions cannot be held back while it is open, so the order cannot be chosen. Three things were done instead.

- **While level 0 has 16 sublevels or more, the ballast grows** to the size of level 0 and what the logs must be left. Then the order does not matter.
- **Tables of level 0 are smaller,** a 48th of what compactions leave free, so each cut wastes less. Alone this was not enough: a backlog of 15 MiB still hung in 2 of 3 runs, and one of 24 MiB in all 3.
- **A store with any ballast has at least half of the usual whole,** where it could have a sixth, which was only the logs' share. It has one from 4 GiB on, however large the disk.

With every byte taken, 24 of 24 trials then compacted their backlog and freed half their data within about 2 s. They had up to 60 sublevels and stores down to a 16th of their disks.
`TestBallastGrowsWithABacklog` fails without the first of the three. It and the other tests of room then passed 65 runs each on a crowded machine, with 2 and with 16 threads.

**The cost.** With the default memory a table of level 0 has 8 MiB, where it had 32. A store just above a 16th of a small disk holds back 6% of it, where it held 2%. One that is far behind holds its backlog twice, but only while the disk has room.

**What is left.**

- A store that is too small for ballast frees nothing once less is free than the logs must be left (`TestBacklogIsCompactedWithoutBallast`). On a disk of up to 8 GiB that hardly matters: were all of it deleted, the disk
  would still count as full. On a larger one it is a choice, since every small node would have to hold back 384 MiB.
- The ballast cannot grow on a disk with less than two reserves free. If a deep backlog takes most of that, and other files then take the rest, about one run in four hangs (`TestBacklogThatIsLargerThanTheBallastIsCompacted`).
  Growing it there would have the disk count as full whenever compactions fall behind.
- Files that take the ballast too, which no store could outlast.

**Changed tests.** Both expected failures now passed in most runs, so they were made harder. The first hung in only a third of its runs with half the reserve free, and now has nothing. The second used to write
its backlog to a disk with no room, which no real one allows, and now fills a nearly full one. No other test of room has changed.

## A second reader of the growing ballast

The tests of room passed 202 further runs out of 202, on starved cores with 2, 4 and 16 threads. At the old rate of hangs, one in 120, such a streak would still happen about one time in five.

The smaller tables were tried once with 2 GB of random writes at the default sizes, on a busy machine. Level 0 had up to 134 files where it had 36, and 6 sublevels either way. The longest write took 123 ms where it took 57, and the whole 101 s where it took 84.

By reading, a ballast that was spent can be made again at once while the backlog lasts. That can waste a compaction, but cannot starve them, since it always leaves nearly five times what they must leave free.

One bug was found beside it: [a cut could leave a torn log needed twice](bug-torn-log-was-needed-twice.md).

**The changed tests.** The two expected failures ask for more than they did, and still describe the README's row. Their old set-ups are no longer played. The ordinary tests have their old data, limits and demands.

## Ballast for every store and every backlog

Both cases that were left had been choices of cost, and both costs are now paid.

- **Every store of 2 MiB or more has ballast.** What made that too dear was the logs' share, 384 MiB on a large disk. A small store now leaves them less, in proportion to its size and 8 MiB at least, so its ballast can cover that.
- **The ballast always has room for a second copy of level 0,** and not only from 16 sublevels on. A shallower backlog can be stuck too, and deletes then deepen it.
- **With a backlog it grows until three quarters of the reserve are free,** at each flush. The disk then counts as full, so the backlog stops growing while it can still be compacted. Ballast that was given up is not taken back that way.

**The cost.** A small store takes up to about twice its size, and more while it has unflushed writes. A disk with under two reserves free can count as full while compactions are behind.

**What no store can do.** A program that takes each byte as it is freed takes the ballast too. A store of under 2 MiB on a disk with no byte free cannot write its log, and deleting all of it would not make room for one.

**The tests.** `TestSmallStoreCompactsItsBacklogOnAFullDisk` replaces `TestBacklogIsCompactedWithoutBallast`. That one switched the ballast off to stand for a small store, and wrote its backlog to a disk with no room.
The new one has a small store's real options, a deeper backlog, and must get its space back too. `TestBacklogThatIsLargerThanTheBallastIsCompacted` is an ordinary test, and also checks that the ballast covers level 0. Both wait the minute that the others do.

**What is left** is `no-room-to-compact`. Ballast can be made only while there is room, so a store that lacks it when the disk fills is stuck as before. That is a small store of ef3e152a, or one that has just spent its ballast.
A second reader put `TestBacklogIsCompactedWithoutBallast` back as an expected failure. It now allows ballast once the disk is full.

## Spent ballast comes back first

Ballast was made again only with nearly two reserves free, but a disk takes writes again with one and a quarter. Between the two a store could run for months with none, and was stuck at the next backlog on a full disk.

Now, once no backlog and no reclaiming needs the room, the ballast takes all but three quarters of a reserve until it is whole. The disk counts as full meanwhile, so the ballast gets the room before new data does.
The same holds for a store that opens without any. The cost is that a full disk needs up to a ballast's worth more room before it takes writes again. `TestSpentBallastIsMadeAgainBeforeNewDataHasTheRoom` fails without it.

**What is left** takes other files that seize the spent ballast before the backlog is compacted, or a store of ef3e152a that first starts on a full disk.

- **With no byte free, as in the expected failure, no fix is possible.** Every table has live keys, so none can go until they are written elsewhere and the manifest says so, and either write needs a block. Taking the deletes would not help, since they need room in the log.
- **With a little free,** but less than a table of each sublevel, the sweep and the cuts above were built and failed. Punching out the dead parts of files was not tried, since a mistake there destroys data.

[A second reader](../reviews/changed-fault-tests.md#the-showings-that-no-fix-is-possible) found that less is impossible than this says. That part is open.

## An attempt with the logs' room

A trial build let the compactions of a stuck engine take all that is kept for the logs. Each row is two runs of the expected failure's backlog, with 10 s to compact it. The logs' share was 1 MiB.

| free | as it is | with the logs' room |
| --- | --- | --- |
| 0, 0.5 or 1 MiB | stuck | stuck, and the disk overflowed |
| 2 MiB | stuck | compacted, but the disk overflowed by 0.1 to 0.25 MB |
| 4, 6 or 8 MiB | compacted | compacted |

The tests' disk only measures an overflow. A real one would refuse the log's next write, which stops all of the store's ranges. So the trial was dropped.
All the engine's files but its tables came to 0.3 MB, so deleting its spent logs could not close the gap either.

Giving up the data and refilling was not built. The program that took the ballast would take that room too, and each range would then have lost a copy.
