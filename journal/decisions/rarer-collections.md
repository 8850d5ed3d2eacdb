# Rarer collections

## The problem

At 550,000 ops/s a node collected every 13 to 20 s. Marking took 80 to 125 ms, and was behind [37% of the slowest writes](../runs/where-the-time-goes-on-one-machine.md) while all three nodes served. With two, it gave its second a p99 of 85 to 230 ms.

Marking takes two cores of eight, and a node has 2.3 to spare, so that alone should do little. A profile of a node that collected without a pause showed two more things:

- **The write barrier may double what requests cost** while the marking lasts. It took about 0.9 s, beside about as much of ordinary work. That includes the profiler's own writes.
- **Sweeping takes 200 to 250 ms more, on two processors.** `runtime.GC` sweeps in a loop that yields, and a processor that finds such a goroutine in the global queue neither polls the network nor steals.

The marking itself waits for memory, at about 0.4 µs for each of 300,000 objects.

## What was changed

| change | what it gained |
| --- | --- |
| The log copies each entry into a buffer that it uses again, and frames are pooled. | 879 and 1,145 bytes of garbage an op became 535 and 871. |
| A range's state is one object and not 15. A log no longer keeps the last change that it applied, and a replica's checker and handover are one object. | 193,000 to 233,000 objects became 84,000 to 154,000. **The marking is not clearly quicker**: see below. |
| A busy heap is collected only when it is full, and not every 30 s. | Not measured. Without it, less garbage would make collections no rarer. |
| A collection is begun by lowering the runtime's goal for one allocation, so there is one sweeper. | Not shown. On two cores, with little to sweep, it slowed 2,128, 5,264 and 1,324 writes, against 2,885, 6,008 and 944. |

The first two rows are from the same three pairs of runs, in turns: three nodes and the driver on four crowded cores, 8,000 ranges, 60,000 ops/s, 14 s. The garbage includes that of six heap profiles, and one run's figure was lost.
The objects are counted from samples. A marking's CPU had medians of 302, 159 and 132 ms before, and 311, 130 and 120 after.

At the full rate, forced collections then marked for **82 ms**, with a third of the accounts, against 86 to 98 before. **The time between a calm node's collections was not measured there.** Through pauses and overload it was still 10 to 26 s.
In those, an eighth of the garbage was entries' buffers, and a sixth the log's batches as they grew. A batch had dropped all its free buffers of a size when it had 1 MiB of them. It now keeps 2 MiB, and drops one at a time.

## Why reuse is safe

[It had been left out](pauses.md), since one key that is kept by mistake would give a wrong answer.

- A follower's log copies the entries, so nothing points into a frame once it has been stepped. That also replaces [the copying of some appends](../bugs/bug-entries-kept-their-frames.md).
- A buffer is taken back only after its entry is applied and published, and only if all that was decoded from it were plain writes. A leader has long applied those from arenas that it reuses, by the same code.
- A thorough build poisons both kinds of memory. The simulator runs so, and so does every test under the race detector.

The first version had a bug, which the simulator could not see. A batch was offered to each worker in turn, and each looked at every frame, though an earlier worker might have released it. Under load that halted replicas and crashed a node.
`TestAnswersAreRightWhileRangesChangeOnManyThreads` finds it under the race detector. A frame now leaves its batch as it is handed on.

## What lost

At the full rate, one node was made to collect every 1.5 s, under each policy in turn, eight times each.

| | writes over 10 ms, for each collection | the p99 of that half second, in ms |
| --- | --- | --- |
| as it is | 7,200 | 18 to 59 |
| workers and readers stop while it marks, so that every core marks and no barrier is paid | 7,900 | 19 to 64 |
| a worker that has not waited yields between two rounds | 7,400 | 22 to 39 |

On two cores, stopping took the marking from about 50 ms to 13, as `GODEBUG=gcstoptheworld=1` did. But a write passes through three rounds, each of which then has the whole backlog, so the longest took twice the pause.
Yielding may shorten the worst, but the p99 between collections was 10.4 against 8.7. Four times the processors during a collection, for more markers, gained nothing on two cores.

**A wrong guess:** I expected a goal below the heap to make every goroutine help to mark. The runtime allows a tenth beyond the heap at the start of a cycle, so none did.

## What is left

After the entries, the garbage is the filters of new tables, scans' items, the lists that confirm reads, and what each leader's look at its placement allocates every second.
