# The parts of a replica

## The problem

`Replica` had 138 methods in 26 files. Its `requests` had 65 more, and a pointer back, so any of them could reach anything. Applying an entry appended to the lists of callers in the midst of its writes.
To replay a log, a salvage had to fake a replica. A cheaper steady path, other transactions and a change feed would each have touched all of it.

## The choice

Packages, so that the compiler keeps the edges.

| package | main types | methods | lines | commit |
| --- | --- | --: | --: | --- |
| `lifecycle` | `Gate` | 10 | 188 | 95917fa7 |
| `apply` | `Machine` | 31 | 691 | 10b09702 |
| `consistency` | `Checker`, `Handover` | 36 | 858 | e6bb8011 |
| `admission` | `Queue`, `Reader` | 99 | 2,524 | 2401b166 |
| `replica` | `Replica` | 74, in 16 files | 1,888 | |

Raft was a package already. `replica/raft.go` now has its inputs and outputs in one place, and admission sees it through five methods that act and 19 that ask.

| option | why not |
| --- | --- |
| Types in one package | `requests` was one, and used the whole replica. |
| Raft returns a list of outputs, as etcd's `Ready` | Its outputs are still calls. A new term must be published before any message reveals it, and four of the calls are questions. A list would change the order of events, and the seeds could no longer have shown the split to be exact. |
| Apply returns each key and value that it wrote | Nothing would read them yet. It returns each write's fate, which admission and the load meter use. A feed adds its list to `Result`, filled only if `Entry` asks, as responses are. |
| Splits, merges and snapshots in `lifecycle` | Each changes Raft, the machine and the gate of two replicas in one step, so they stay where all of those are known. |

Half of admission is fences and the waiting for holds. It stays in one package until transactions are redesigned.

## That nothing changed

No script's transcript changed. The traces of 18 seeds in six bands, which hash every packet and answer, were compared before and after.

Five differed at first, all with transactions. The first guess was the order in which blocked writes are retried. It was a line that the conversion of old ranges had just added, which reset the age of every hold at every split.
The split had left it out. With it put back for the comparison, 17 traces are equal. The last seed damages a disk, and differs between two runs of one binary.

All 155 mutants in these packages and of R12, R16 and R22 were run. `unlimited-scans` survived, as it does at 9dd52c34, and now has a test of its own.
`TestRestrictionWaitsForAReaderInTheGate` can no longer look at the gate's lock, and gives the restriction 100 ms to overtake the reader. Its mutants are still caught.

Two things differ on purpose. If applying fails, all of that entry's calls are reported as unknown. And a write whose key a split has taken is retried at once, even if its entry had run out of time.

## What it costs

`BenchmarkSeed`, six seeds, alternately on four cores of a busy machine:

| | ms a seed | allocations a seed |
| --- | --- | --- |
| before, 33c9e52f | 662, 775, 795 | 1,269,936; 1,270,098; 1,270,166 |
| after, 2401b166 | 669, 808, 781 | 1,271,603; 1,270,708; 1,270,749 |

The time is within the noise, and the allocations are 0.07% more. A replica has two more when it is made. An entry has no more, since its fates are in the worker's scratch memory.
Admission now reaches Raft by an interface, and a read prefetches one more structure. That was not measured on real processes with thousands of ranges.

The ledger's peak was compared on a quiet 32-core AMD EPYC, in turns: three nodes of 4 cores, a million accounts in 48 ranges, archival, 15 s of closed loop.
The later commit also has the new lookup of request IDs and the system keyspace. The medians differ by 3%, which is inside the earlier commit's range.

| | ops/s | seconds that processors waited for the host |
| --- | --- | --- |
| 9dd52c34 | 413,900; 481,700; 463,000; 465,600 | 1.7; 0.6; 2.1; 1.0 |
| afc6b869 | 430,100; 468,200; 467,700; 435,200 | 2.5; 0.7; 1.0; 6.4 |

## A mistake on the way

The deletion of recovery stopped saving proofs and traces while the digest still covered them, so a replica that had restarted seemed to differ. Every script passed. About two in three seeds failed, and had not been run before that commit.
