# Traffic that is not the ledger's

## The problem

With values of 1 to 64 KB, bursts, and 30 splits and merges a second, the write p99 had been reported as 50 to 120 ms at only 50,000 ops/s. The aim is 10. The driver could make none of these.

## The shapes

They are flags of `seam bench ledger`, and can be combined. Every answer is still checked.

| flag | |
| --- | --- |
| `--large 0.3` | That share of the values has 1 to 64 KiB, and each doubling is as likely. A value's size follows from its key and its number, so the driver remembers nothing more. |
| `--burst 10` | The first tenth of each second has ten times the rate of the rest. The mean stays, so 50,000 ops/s has bursts of 263,000. |
| `--reshape-rate 30` | It splits at an account drawn as the traffic draws them, and merges again a second later. So the busiest ranges get the most. |

## The figures

Three nodes of 8 cores shared one disk, on a quiet machine. They had 100,000 accounts in 1,000 ranges, and 50,000 ops/s for 8 to 10 s. Each row is one run, in ms.
The rows with two syncs are from a set whose processors waited 15 s for the host, and the others from one that waited 50.

| | write p50 | p99 | p99.9 | read p99 |
| --- | --- | --- | --- | --- |
| large values, on tmpfs | 1.4 | 4.4 | 6.4 | 3.6 |
| large values, with two syncs for a write | 4.9 | **10.4** | 15 | 5.0 |
| large values | 3.3 | 10.0 | 16 | 4.1 |
| splits and merges | 2.5 | 5.0 | 7.2 | 2.9 |
| bursts | 2.7 | 6.4 | 9.3 | 4.9 |
| bursts, splits and merges, with two syncs and **one lane** in the driver | 10 | **62** | 69 | 60 |
| all three, as `--large 0.1 --burst 4 --reshape-rate 30` | 3.0 | 7.9 | 39 | 4.2 |

The earlier 50 to 120 ms was not reproduced. It came from another driver, and this one was not run against that build, so how much is due to [one sync](last-write.md), value files or [fewer pauses](pauses.md) is not known.

Large values are at the limit, and over half of their time is the disk's. They also make 13 KB of garbage for an op that writes 1 KB, which matters little while collections are as short as they are with 1,000 ranges: 14 ms.
One second of the last row had a p99 of 38, and the trace of the nodes' workers shows no cause. Runs this short have no deep compactions and no sweeps.

## A wrong guess

The 62 ms looked like the reported fault. But follower reads were as slow as writes, and no node had a long round. The driver had chosen its number of lanes by the mean rate, and one lane cannot send 263,000 requests a second.
It now goes by the rate of a burst.
