# Where the time goes in a fleet

## The questions

Each was written before its machines were rented.

1. **At the reference user's size, where does the main job's time go, and how far is that from what the machines allow?** One machine cannot say: there the servers share a disk, have no network between them, and batch a hundred times as much. It takes 102 machines of 4 cores, and 16 drivers.
2. **What gives way first when that fleet is pushed**, with two or three times the rate, or with transfers? The same machines answer that.
3. **With add locks on, do 18 machines carry four times the transfers of three?** One machine has too few cores to say. It takes 21 machines of 4 cores, and two drivers of 8.
4. **Where does the time go after the changes to the request's path and the engine, and how much of the first run's tail was its drivers'?** It takes the 102 machines again, with 48 drivers.
5. **Does the whole job hold with 500,000 ranges, transfers beside it, and faults, and do the promises?** One machine holds a tenth of those ranges, and cannot lose a zone. It takes the 102 machines, 32 drivers, and one to record. That also answers question 4.

## The method

The steps are those of [the guide](../../docs/scale.md#running-it-yourself), with `fleet.sh job sample` first on every machine, and `probe account` afterwards.
There were 306 servers with TLS, three to a machine, with 61 million accounts in 8,700 ranges. Sixteen drivers sent 561,000 requests a second for four minutes. Archival ran, and three servers at a time were paused for 30 s.

The machines are virtual. Their network is a tunnel that runs on their own cores, with a round trip of 2 ms when idle. So the **limit** is measured on them, as the *floor*: 20 s of the same rate, sent to servers that only pass on a write, sync it and answer.

## The first run

This was one run, of 9140bf3d. None of 135 million requests failed, and no answer was wrong.

| phase | the limit | half had finished | 90% | the last | up to the 90%, a server's machine was | why the last were last |
| --- | --- | --- | --- | --- | --- | --- |
| the servers get ready | not counted | 11.9 s | 12.1 | 12.3 | not measured: the samples are 4 s apart | there is no tail |
| the drivers load | 26 s, if the CPU that it took were spread over every core | 82 s | 88 | 89 | computing 12%, in the kernel 20%, on the disk 3%, stolen 2%, **waiting 62%** | there is little tail. All ranges begin on three servers and must move, so the busiest machine was 90% busy while the others waited |
| meanwhile, a server gets nine tenths of its replicas | not counted | 46 s | 70 | 126 | the same | not traced; each leader decides alone, from gossip that is seconds old |
| a write | p50 27 ms, p99 149 | **21 ms** | | **p99 208** | computing 20%, **in the kernel 46%**, on the disk 7%, stolen 5%, waiting 19% | slow drivers |
| a current read | p50 24 ms, p99 142 | **17 ms** | | **p99 203** | the same | slow drivers |
| a write, inside its server | a round trip and a sync: 6 ms under this load | 5 to 7 ms | | p99 25 to 50 | | a slow disk or a crowded host |
| a read, inside its server | | under 0.1 ms | | p99 1 to 2 | | |
| the write p99 of each driver | | 94 ms | 286 | 1,059 | a driver: computing 23%, in the kernel 40%, stolen 3%, waiting 34% | see below |

The shares are those of the median machine's cores. "In the kernel" is mostly sending, and includes the tunnel. "On the disk" is a core that idles while a sync is under way. The disk itself was busy for 74% of the time.

| what work waits for, in ms (root mean square) | the median server | 90% | the slowest |
| --- | --- | --- | --- |
| a worker | 1.0 | 1.8 | 19 |
| a sync | 2.2 | 4.7 | 27 |
| a round trip to a peer | 3.9 | 6.8 | 33 |

The three slowest figures are of servers that were paused on purpose.

| for each request | the floor | Seam | times |
| --- | --- | --- | --- |
| CPU of the servers' machines, tunnel included | 358 µs | 479 | 1.3 |
| the servers' own share of that | not measured | 250 | |
| packets that those machines send | 2.2 | 2.1 | 1.0 |
| packets that a driver sends | 1.2 | 1.1 | 0.9 |

**The machines are busy, and mostly with packets.** A server gets 1,800 requests a second from 16 drivers, so hardly two share a packet, a wake-up or a sync. On one machine, at a hundred times that rate, a request costs an eighth as much.
In six servers' profiles, system calls took 28% and the scheduler 8%. Compactions took 12%, and looking for dead values 7.5%, though a server has only 0.3 GB. The disks took 26 KB for each write, since a sync writes whole pages twice, and these disks are files in another file system.

**Callers wait mostly outside Seam.** A read spends 0.1 ms of its 17 in the server. The rest is in the tunnels, and above all in the driver's, which carries 40,000 packets a second each way.
The three drivers with a write p99 over 200 ms were behind their own schedules by about as much. Two of them lost a tenth of their cores to the host, and one of those also had the busiest keys, and so 1.7 times the requests. The drivers that kept their schedules within 6 ms had a p99 of 57 to 70.
So this run measures the drivers' machines as much as Seam, and the next should have more of them.

Leaders moved 106 times a second, and replicas 27 times, which fell to 12 as the cluster settled. At any moment about one server in seven was avoided as slow.

### Pushed

| traffic | result |
| --- | --- |
| twice the rate, for 20 s | 908,000 a second, and 1.9% failed. None was wrong. The drivers gave way first: ten of them had a median of over a second, and nearly all of it was their own lag |
| 5,000 transfers a second with a fee, from one driver, in 300 ranges | p50 68 ms, p99 154. With add locks, 50 and 92 |
| the same in a closed loop | 29,000 a second. **With add locks, 19,000** |

A transfer here takes about ten times as long as a write does inside its server, and 306 servers carry fewer of them than three do on one machine. That, and not the ledger's traffic, is the fleet's worst gap.

## Transfers on 3 and 18 machines

[The stages of a transfer](transfer-stages.md) has the figures: 18 machines carried no more than three. These are where the machines' time went, at the peak with a fee, as the median and the greatest.

| | 3 machines | 18 |
| --- | --- | --- |
| computing, % of the cores | 37, 38 | 21, 33 |
| in the kernel | 29, 29 | 32, 40 |
| stolen by the host | 1, 1 | 19, 61 |
| waiting | 27, 31 | 23, 48 |
| a sync, ms | 4.1, 4.7 | 4.8, 95 |
| a step inside its server, ms, at p50 and p99 | up to 15, 50 | up to 15, 250 |

Among 18, each coordinator made only about 11 batches a second, and one machine's work waited 337 ms for a worker. A round waits for every store that it touches, so that machine may have set everyone's pace. That is a guess.
The hosts of the 18 were also far more crowded than those of the three, and a bug that stopped spreading was fixed afterwards, so the comparison must be made again.

## The second run was lost

It had 48 drivers, on 48dc7bcf. Ten of the 150 machines could not be reached by their peers, and the programs could not be copied to them at first. The floor did not run, 303 servers joined, and traffic had not begun 220 s after the drivers started.
No logs were kept, so it is not shown that the machines alone were to blame. The steps had been queued together, and so went on for 17 minutes after the first had failed. It cost about 200 core-hours. Look at each step's result before starting the next.
[The third run](half-a-million-ranges.md) met a stall of splits that would explain it, and has what there is of an answer to question 4.
