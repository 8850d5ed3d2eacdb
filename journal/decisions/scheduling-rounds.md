# When a worker has a round

## The problem

A worker had five policies on when to work: gathering, waves, late apply, backlogs and lending. They were spread over four files, and two had never shown a clear gain.
A prototype suggested a sixth, the beat: one run had taken the write p99 from 12.5 to 10.5 ms.

The five were first gathered in `store/schedule.go`, with equal traces on 200 seeds. Then each trial was made by itself.

## How they were measured

Whole runs could not tell them apart. Compactions move the CPU of a run by 3 µs an op, and its p99 by a factor of five.
So a throwaway build had a switch for each policy, and all the processes turned theirs together, every 750 ms and in random order. The first 250 ms of each turn were dropped.
It also added up the time spent in rounds, which leaves out compactions. The *usual p99* is that of the median quarter second.

Unless a table says otherwise, three nodes of 8 cores and 7 GiB served 450,000 ops/s on one machine of 32 cores. They had 10 million accounts in 8,000 ranges, archival and no fault.
Each figure is one run of 40 to 44 s, and the figures in a column are from the same runs. *Waited* is the seconds that the processors waited for their host.
Every answer was checked, but the keys were not read back.

## Late apply stays

| waited 11, 23, 6, 1, 2, 2 | µs an op in rounds | usual write p99, ms |
| --- | --- | --- |
| late | 13.7, 14.3, 14.3, 14.6, 14.2, 15.3 | 10.5, 9.5, 9.0, 20.0, 11.5, 17.9 |
| at once | 15.2, 15.4, 15.5, 15.2, 15.3, 15.8 | 11.0, 10.0, 12.0, 24.1, 12.0, 14.1 |

It saves 0.5 to 1.5 µs in every run, which is a thirteenth of the workers' time. We had expected to delete it, since [its first figures](late-apply.md) were within the noise of whole runs.

## Lending goes

A socket's reader [ran the round](frames.md#who-reads-the-sockets) of an idle worker. These runs had 4,000 ops/s, and 100,000 accounts in 200 ranges.

| waited under 23, 2, 2 | µs an op in all | write p50 | usual write p99 |
| --- | --- | --- | --- |
| with | 402, 433, 442 | 1.7, 1.6, 1.8 | 3.1, 3.0, 3.1 |
| without | 412, 434, 467 | 1.7, 1.7, 1.9 | 3.3, 3.1, 3.5 |

So a nearly idle node now uses 0 to 6% more CPU, and its writes take about 0.1 ms longer. At 100,000 ops/s there was no difference: 71, 77 and 69 µs with it, and 74, 77 and 67 without.
That did not pay for two heuristics, a lock on each loop, and a second reader for a socket whose first was stuck in a round. "store: let only workers run rounds" removes it.

## The beat lost

On a beat, a loaded worker is not woken until the next multiple of some interval, which is the same for all the workers of a store. Spacing also keeps the log's syncs 600 µs apart.

| waited 11, 23, 6, 1, 2, 2 | µs an op in rounds | write p50 | usual write p99 |
| --- | --- | --- | --- |
| no beat | 13.7, 14.3, 14.3, 14.6, 14.2, 15.3 | 5.8, 4.7, 5.0, 8.4, 5.5, 7.6 | 10.5, 9.5, 9.0, 20.0, 11.5, 17.9 |
| 700 µs, with spacing | 13.8, 13.9, 13.8, 14.5, 13.8, 14.5 | 7.0, 5.0, 5.2, 7.0, 5.5, 7.3 | 13.1, 9.0, 10.0, 15.1, 13.1, 16.9 |
| 1,200 µs | 13.3, 13.2, 13.5, 15.0, 13.3, 14.2 | 7.0, 5.5, 5.8, 13.1, 6.8, 8.1 | 11.5, 8.4, 10.5, 30.2, 10.0, 16.1 |

The longer beat saved CPU, so a beat of 1 ms was built properly, with a timer for callers that all wait. The closed loops had nodes of four cores, and 200,000 accounts in 1,000 ranges.

| | no beat | 1 ms | waited |
| --- | --- | --- | --- |
| µs an op in rounds | 12.7, 13.5, 14.0 | 11.9, 13.0, 13.6 | 4, **132, 145** |
| write p50 | 4.5, 5.8, 9.5 | 5.0, 6.3, 10.5 | the same runs |
| usual write p99 | 8.4, 11.0, 17.9 | 8.1, 10.5, 20.0 | the same runs |
| 400 callers, thousands of ops/s | 263, 247, 230 | 238, 237, 227 | 6, 1, 4 |
| their write p50 | 3.3, 3.5, 3.6 | 4.0, 4.0, 4.2 | the same runs |
| 3,000 callers, thousands of ops/s | 563, 627, 470 | 565, 626, 479 | 6, 1, 4 |
| transfers a second, with the default number of callers | 22,800, 22,400, 18,900 | 24,000, 21,300, 19,700 | 6, 1, 4 |

A coarser timer, which rings only every 4 ms, did no better.

The beat saves about 0.5 µs, and leaves the p99 where it was. It adds half a millisecond to every write, and callers that wait for each other lose up to a tenth of their rate.
The p99 is what the main job misses, so "store: give a loaded worker its rounds on a beat" is undone by "store: take the beat out again".

Spacing does nothing while a write takes two syncs, which last about a millisecond. It did nothing for a prototype of one sync either: at 550,000 ops/s the usual p99 was 10.5 ms with no beat,
11.5 with one of 700 µs, and 10.5 with spacing too. That is one run, which waited 6 s. Two more waited 512 and 472 s, were overloaded throughout, and say nothing.

The beat is worth another trial once the limits hold and only the cost of an op is left.
