# A payroll beside small payments

## The problem

A transaction may have 8,192 keys. It then takes as long to lock, commit and apply as some 2,700 transfers, and all who share its rounds wait for it.

## The options

| option | what came of it |
| --- | --- |
| Lock its keys a few hundred in each round | Argued only. It would hold the first for many rounds, and its Commit would still be everybody's. |
| Send it to another node | Argued only. That node has its own callers once transactions spread, and a cluster may have one node. |
| **A second coordinator in the node** | Chosen. It is one more session, so the protocol is as it was. |

The two coordinators may want the same keys. The payroll has a place in line for those that are busy, and keeps the rest meanwhile. If it still lacks one after 50 ms, it lets go and joins the others, as it did before.
For 10 s after that no payroll runs apart. Two sessions that each wait for many of the other's keys would be far slower than one.

## Measured

Three nodes had four cores each, on one machine with one disk. 64 callers paid between Zipf accounts, and a payroll to 8,000 random accounts followed the last by 0.4 s. Each row is one run of 5 s.

| accounts | the payroll runs | small payments a second | their p50, p99 and p99.9, ms | the payroll's median, ms |
| --- | --- | --- | --- | --- |
| 1,000,000 | with the others | 8,866 | 5, 37, 69 | 49 |
| 1,000,000 | apart | 9,931 | 5, **18**, 59 | 45 |
| 20,000 | apart, or back with the others | 8,696 | 6, 36, 103 | 62 |

A payment on one of the payroll's own accounts must still wait for it, and in the last row most have one. The ranges' workers also apply its steps in one piece each.
