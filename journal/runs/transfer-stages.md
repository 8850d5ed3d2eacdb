# Where a transfer's time goes

One virtual machine of 32 cores and one disk ran three nodes of four cores each, and the driver on eight more. There were a million Zipf accounts in 24 ranges, and 24 ranges of journal.
Each run had a new cluster and lasted 4 s, with fsync and the compiler's profile. The machine's memory had been touched once beforehand. Its processors waited 10 s for their host in six minutes. No answer was wrong.
A probe noted the stages of one transfer in 16. *Typical* is the mean of those between the 40th and the 60th percentile, and times are in milliseconds.

## At 50,000 a second

| stage | the least | one coordinator: typical | slowest 1% | every node: typical | slowest 1% |
| --- | --: | --: | --: | --: | --: |
| to the coordinator, and any earlier attempt | 0.05 | 0.3 | 0.6 | 0.3 | 4.0 |
| waiting for the next round | 0 | 8.7 | 28.4 | 4.1 | 19.5 |
| the Locks | 0.7 | 7.2 | 14.2 | 4.1 | 17.8 |
| the ticket | 0.05 | | | 0.3 | 1.3 |
| running the batch, and its Commit | 0.7 | 5.3 | 13.0 | 2.6 | 8.8 |
| the Unlocks | 0.7 | 8.0 | 16.5 | 4.0 | 14.4 |
| making the answer | 0.05 | 0.5 | 1.3 | 0.2 | 1.6 |
| **in all** | **2.3** | **30.0** | **74.0** | **15.6** | **67.6** |
| batches a second, at each coordinator | | 73 | | 130 | |
| CPU for a transfer, µs | | 93 | | 154 | |

The least is three commits in a row, each as quick as [one on an idle cluster](../decisions/coordinator-speed.md#waves), and three messages between processes.

**The typical transfer waits for processors.** The nodes use 7.7 of their 12 cores, and a round's work comes all at once. Shorter rounds have more steps, so the load rises until the rounds stop shrinking.
**The slowest are not slow for reasons of their own.** They needed 1.2 rounds of Locks, where the rest needed 1.0. They came in three to ten bursts in each run, in which every stage took four times as long.

## At the peak

With 16,384 under way, a typical transfer took 135 ms: 35 for the next round, 34 for the Locks, 3 for the ticket, 25 to run and commit, and 33 for the Unlocks. The nodes used 9.6 cores.
Of the slowest 1%, at 308 ms, 30% had been sent back for a nearly empty account, and they needed 2.2 rounds of Locks.

| share of two nodes' CPU | at the peak | at 50,000 |
| --- | --: | --: |
| the stores' workers | 44% | 42% |
| of which applying Unlocks, and Locks | 17%, 11% | 13%, 9% |
| the coordinator | 15% | 12% |
| taking requests, and answering them | 11% | 12% |
| sorting the write buffer, flushes and compactions | 14% | 10% |
| system calls, within all of those and the log | 8% | 15% |
| allocation, likewise | 5% | 6% |

## What was tried

Each is one run. All but the first two rows also sent each transfer to the leader of its request ID, which was meant to save a third of the steps. That gained nothing, and was taken out again.

| change | the peak | p50 and p99 at 50,000 | its CPU, µs |
| --- | --- | --- | --- |
| one coordinator | 75,700 | 31, 72 | 93 |
| every node | 116,200 | 16, 61 | 154 |
| to the leader of the request ID | 111,500, 107,500 | 20, 79 and 19, 83 | 149, 150 |
| followers apply steps late | 108,900 | 20, 58 | 125 |
| workers gather during waves | | 18, 55 | 145 |
| three workers in place of two | 125,200 | 17, 51 | 155 |
| no collector | | 20, 63 | 160 |
| the data in memory, where one coordinator kept up | | 13, 42 | 108 |

The commits "client: spread a transaction to the leader of its request ID" and "client: spread to any node again" have that change.

## Whether to spread by default

| | one coordinator | every node |
| --- | --- | --- |
| p99 of a transfer, a current read and a decline, at 60,000 a second with 1,000 reads | 157, 51, 119 | 71, 34, 95 |
| the same at 90,000 | beyond its peak | 335, 86, 192 |
| the longest transfer at the peak | 355 | 592 to 702 |
| the longest when the first coordinator is killed at 60,000, from the later runs | 1,206 | 358 |

At the same load, spreading is better in every row that has a target, so it is on. **At 80% of its own peak it is worse than one coordinator at 80% of that one's**: a later run at 100,000 gave 619, 163 and 665.
Two runs of this turn that killed a node are left out, since they did not choose the coordinator.

## Afterwards

This build also [keeps locks out of the write buffer](../decisions/fleeting-records.md), and has other work on the nodes' CPU and a new compiler's profile, so the gain is not that change's alone.
It took turns with 9140bf3d, which has one coordinator. The processors waited 7 s for their host in five minutes.

| | 9140bf3d | now |
| --- | --- | --- |
| the peak | 64,400, 65,400, 66,200 | 120,900, 117,400, 120,400 |
| CPU for a transfer there, µs | 88, 89, 83 | 80, 82, 80 |
| p50 and p99 at 50,000 | 54 and 114, 45 and 139 | 18 and 49, 18 and 42, 15 and 39 |
| CPU there | 94, 94 | 149, 148, 145 |
| garbage there, KB on three nodes | 20, 21 | 20, 19, 19 |

| stage, in the median run at 50,000 | the least | typical | slowest 1% |
| --- | --: | --: | --: |
| to the coordinator | 0.05 | 0.3 | 1.2 |
| waiting for the next round | 0 | 4.2 | 13.9 |
| the Locks | 0.7 | 4.5 | 14.7 |
| the ticket | 0.05 | 0.3 | 0.6 |
| running the batch, and its Commit | 0.7 | 3.1 | 6.2 |
| the Unlocks | 0.7 | 4.5 | 9.7 |
| making the answer | 0.05 | 0.2 | 0.6 |
| **in all** | **2.3** | **17.3** | **46.8** |

Treating steps like plain writes, with both late followers and gathering, lost: 41 and 99 ms at 50,000, and a peak of 108,700. In these short runs the garbage hardly fell, though it did in longer ones.

## On separate machines

They had four cores each, and TLS. There were 54 ranges of accounts and 54 of journal. The hosts took up to 60% of some machines, and replicas were still moving. Each figure is one run.

| | 3 machines | 18 machines |
| --- | --- | --- |
| p50 of a write, ms | 4.3 | 5.7 |
| p50 of a transfer at 5,000 a second; with spreading off | 26; 26 | 55; 64 |
| the peak with a fee; with spreading off | 49,900; 32,600 | 48,600; 20,000 |
| the peak with statements | 28,900 | 24,400, and 1,124 failed of overload |
| p99 of a read and of a decline, at 80% of the peak | 168, 440 | 126, 473 |

**They did not scale.** At the peak the 18 used 1.1 to 1.9 of their four cores, and most coordinators made 10 to 17 batches a second, of about 250. A step took 15 ms at the median and 250 at the p99.
That build could also keep a stale sequencer's name for ever, which was mended afterwards. [Later runs](transfers-on-many-machines.md) found the causes.

## What stands in the way

- **The peak on three nodes.** At 80 µs, twelve cores that never waited would carry 150,000. They wait a fifth of the time, since two workers on each node take 47% of the CPU. Every replica applies every Lock and Unlock, which is 29%.
- **The p99.** A transfer takes two whole cycles of 8 ms, so a stall of 10 ms anywhere exceeds 25. Rounds were not pipelined. By calculation a second session would save an eighth of the median, for twice the steps, and at 50,000 steps already cost 65 µs of each 148.
- **Three times a write.** A transfer is three commits in a row, and half a round of waiting. Only an answer at the Commit, against R30, or Locks that are not waited for, would make it fewer.
- **Many machines.** Every coordinator sends a step to nearly every range in each round, and a key has one step under way. So a slow range holds up all the transfers on its keys, and the fee's range holds up all of them.
  A nearly empty busy account must also be freed by all 18 before the first can have it. Which of those matters most was not measured.
- **Statements on Zipf accounts.** A line needs the exact balance, and three quarters of the transfers have a busy account. So 99% ran on one node, at 35,500 a second.

## With compressed steps

A throwaway build noted every round, sync and batch, and one transfer in 16. Its machine's processors were about a fifth quicker than those above, and its other half was busy.
There one coordinator usually keeps up with 50,000 a second. Each pair of columns is one run of 4 s, before and after [the changes](../decisions/compressed-steps.md). The first had keys that were 15 bytes shorter.

| ms, at 50,000 a second | the least | before: typical | slowest 1% | after: typical | slowest 1% |
| --- | --: | --: | --: | --: | --: |
| waiting for a round, and its Locks | 0.75 | 6.8 | 20.1 | 5.4 | 17.0 |
| running the batch, and its Commit | 0.7 | 2.3 | 6.9 | 1.9 | 4.5 |
| the Unlocks, and the answer | 0.75 | 3.8 | 7.1 | 3.1 | 7.6 |
| **in all** | **2.2** | **12.9** | **34.1** | **10.5** | **29.1** |

Three more runs after the changes had a p99 of 29, 29 and 143 ms. In the last, threads of all three nodes stood for 7 ms at a time, probably for other programs.
The nodes use 4 of their 12 cores, and each worker is busy for a quarter of the time. Half of a cycle is work that grows with the batch and is done in turn: making the steps, proposing, applying, and running the batch. The rest is three syncs in a row and the messages.

| share of three nodes' CPU at the peak | before | after |
| --- | --: | --: |
| applying Unlocks, and Locks | 14%, 10% | 17%, 12% |
| the rest of the workers | 17% | 15% |
| the coordinators | 13% | 14% |
| taking requests, and answering them | 13% | 14% |
| sorting the write buffer, and flushes | 17% | 17% |

### What stands in the way now

- **The peak.** The nodes use 9.7 cores, and no function of Seam's own has 3% of them. A slower host needs 70 µs for a transfer, so 150,000 would take 10.5 cores. A third worker gains 4% here, and costs the ledger more.
- **The p99 of a young cluster.** A run of 32 s had a p99 of 86 ms. Its long stalls were all in its first 20 s, and `perf` showed the kernel clearing new huge pages of the heap in each of the four that were looked at. After that, the p90 of a tenth of a second was about 17 ms, and at most 48.
  The coordinator's node makes some 9 KB of garbage for a transfer, of which the call itself is 2. To use calls again would need proof that no batch, slot or answer still points to one, and was not tried.
- **The shared disk.** All three nodes fill new segments of their logs at the same tick, for some 40 ms. That is probably why every sync then took 3 to 4 ms. Other stalls of 2 to 6 ms came several times a second, and were not traced.
