# Transfers on many machines

## The question

Eighteen machines of four cores carried [no more transfers than three](transfer-stages.md#on-separate-machines), and used under half of their cores. What is serial?
One machine of 32 cores cannot say: it fits only eighteen nodes of one core, which share a disk and have no delay between them.
The smallest cluster that answers it has the eighteen, three more to compare with, and a driver for each group.

## The machines

They were rented virtual machines with TLS, 2 ms apart. Their network is a tunnel that uses their own cores, so a third of their time was the system's. Their hosts took up to 45% of a server, and up to 62% of the larger driver.
Three to five of the eighteen were avoided as slow at any time, and led nothing. Which ones changed every few seconds.

    seam bench transfers --accounts 1000000 --ranges 54 --journal-ranges 54 --settle 15s --warm-up 5s --duration 8s --clients 4 --fee --rate 0 --concurrency N

The two groups ran at the same time. N was 49,152 for the eighteen and 16,384 for the three. A probe counted each coordinator's rounds, and what each batch left behind. No answer was wrong in any run.
**Every figure is one run, and the three machines' own figure moved by a quarter with no change that should matter.** So only large steps mean anything.

## What was serial

**The old comparison had 8,192 under way in both.** A transfer took 140 ms among the eighteen, so that loop could not pass 58,000. With 49,152, the same build carried 117,400 on even accounts, against 44,400 on three.
But Zipf accounts and statements then collapsed, for these reasons.

| what was found | how it showed | the change |
| --- | --- | --- |
| **One waiting transfer kept the fee account from its whole node.** One that three batches had passed over kept all its keys from younger ones. With a sixth of the steps late, there always was one. | Batches ran 200 and left 12,000 behind, with no lock refused. | It keeps them only if others are using a key that it lacks, and a key that most want only after twelve batches. |
| **Answered reminders counted as recoveries.** Once locks were 150 ms old they filled that window, and leaders refused new Locks, so the old ones stayed unused. | 4,000 reminders a second at each node, and up to 12,000 refused requests. | An answered one leaves the window. A session that has since locked more in the range is reminded later. |
| **A moment's wait for the fee account sent everything to the first node,** and the clients then rested from spreading for a minute. | One or two nodes coordinated, and the rest idled. | Credits to a key that most want wait in line, and do not keep each other out. The first rest is 1 s, and each next one four times as long. |
| **The first node was also the sequencer.** Its load got it avoided, and at each change the old and the new add locks excluded each other. | Two to four seconds with next to nothing, every few seconds. | The last node that leads is the sequencer. A change still costs about a second. |
| **Chance meetings on cold accounts counted as contention.** A transfer waited six steps for a key that is held for a whole cycle. | A quarter of the transfers with statements were sent back. | It waits for three cycles, up to 0.5 s. |
| **A leader searched every record for every rival,** at each proposal. | A quarter of a node's CPU, once locks had piled up. | It asks the records' filters first, and only if some lock is overdue. |

Smaller changes went in with those, and were not timed apart. A round waits for the step of a key that most want. Transactions that are already active begin to share their keys when spreading does.
A shared add lock is asked for anew while its transaction waits for another key. The first node keeps a nearly empty account to itself for a second.

Each row adds to those above it. Rates are thousands a second, and brackets have the transfers that failed.

| | Zipf: 18 | 3 | even, with statements: 18 | 3 |
| --- | --- | --- | --- | --- |
| ff8cb331 | 29.1 (69) | 50.5 | 40.0 (864) | 31.9 |
| three cycles' wait, and short rests | 64.0 | 31.7 | 59.1 | 27.5 |
| keepers (below), adds that pass a waiting add, and rounds that wait for the fee | 43.5 (89) | 52.0 | **4.7 (21,082)** | 35.6 |
| answered reminders, the filters, and add locks asked for anew | 32.0 (605) | 36.8 | 38.1 (2,133) | 30.4 |
| without keepers | 55.7 (622) | 41.7 | | |
| credits wait in line, and the last node is the sequencer | 83.0 | 42.4 | 61.9 | 29.0 |
| active transactions share, and later reminders | 70.4 (287) | 54.7 | 70.7 | 25.4 |
| a nearly empty account stays exclusive | 80.8 (142) | 47.3 | | |
| nobody keeps the fee for a slow range's sake | 70.8 (9) | 53.2 | 115.2 | 28.7 |

**A wrong guess.** The slowest store of a round was expected to be the cause, and pipelined rounds the cure. A round already ends at twice its median step. Late steps cost little, once they no longer stop the others.

**A bug of these changes.** At first any add lock could pass one that waited in line. But a lone debit's may turn out exclusive, so a stream of declines kept credits waiting for 2.5 s.
It showed when a test that had missed its mutant was made harder. Now only credits pass.

## A keeper for each contended key

The first node runs a quarter to a third of the Zipf transfers, and can do about 25,000 a second. So each contended key was given a node of its own, by a hash.
That lost three times: 43,500 against 64,000, then 32,000 against 55,700, and with every other change 29,000 against 93,100, when 15,717 also failed.
A ninth of all transfers have two such keys, by calculation, and then both keepers take turns. They left thousands behind at each batch. The last pair did not keep nearly empty accounts exclusive.

The commit "client: try a keeper for each contended key, in place of the first node" has it, and the next takes it out.

## The result

These ran one after another on one pair of clusters, on other machines, with the compiler's profile. That build also gives a spread coordinator's home five replicas.

| | 3 machines | 18 machines | ratio of the means |
| --- | --- | --- | --- |
| Zipf | 58,800, 46,600 | 75,500 (152 failed), 92,600 | 1.6 |
| even, with statements | 30,700, 32,700 | 95,200, 97,800 | 3.0 |
| p50 at 5,000 a second, and a write's, ms | 23.5, 7.3 | 37.9, 8.0 | |

An earlier cluster of three on these machines gave 49,200 and 28,000. The single ratio of 4.0 above had one of its three machines avoided, and did not recur. Reads and declines at 80% of the peak were not run here.

**A zone cut off.** Six of the eighteen, with the first coordinator, were cut off for 15 s under 30,000 Zipf transfers a second. None failed, and the longest took 3.4 s.
So [the stall among half a million ranges](half-a-million-ranges.md) did not show. There the first coordinators' slow transactions had spent 5 s in the queue, as if their homes did not answer, and some ranges were still silent at the end. Its cause is not known.

## On one machine

Three nodes of four cores ran as in [the stages of a transfer](transfer-stages.md), with 16,384 under way at the peak. The processors waited 4.5 s for their host in six minutes. Each figure is one run of 4 s, in turns. Each later row changes one thing in the second.

| | the peak, thousands | p50 and p99 at 50,000 | at 100,000: the p99 of a transfer, a read and a decline |
| --- | --- | --- | --- |
| before these changes | 113.9, 123.7 | 18.7, 52 | 233, 77, 130 |
| **with them** | 113.7, 123.8 | 15.7, 39 | 155, 63, 164 |
| every transfer tries a key whose mark has run out, and not one in 16 | | | 324, 95, 347 |
| a nearly empty account does not stay exclusive | 134.1 | | 295, 86, 294 |
| debits are sent back at their first miss, and a busy key after six steps | | | 268, 120, 251 |
| two sessions on each node, which pipelines the rounds | 115.2 | 19.5, 44 | |
| followers apply steps 20 ms late | 127.3 | 22.5, 56 | |
| three workers, and not two | 123.8, 128.4 | 14.2, 39 | 182, 78, 187 |
| three workers and late followers | 123.2 | | 221, 96, 162 |
| four workers, with GOMAXPROCS=6 | 133.5 | 14.9, 32 | |

The commit "coordinator: try two sessions on a node, late followers and other timings" has the switches, and the next takes them out.
The machine's first run, with the changes, carried 72,900. One build's peak moves by 10,000, so no row shows a sure gain there.
**Pipelining lost:** a transfer took 165 µs of CPU at 50,000, against 143, and the nodes are short of processors and not of overlap.
More workers were ahead in every pair, by 4 to 17%. They are not the default, since [they cost the main job](../decisions/fewer-writes.md), which was not timed with them on four cores.

## What stands in the way

| target | best figure | the limit | what to try next |
| --- | --- | --- | --- |
| 4 times on Zipf accounts | 1.6 | The first node is full at 25,000 to 28,000, with a quarter to a third of the transfers, and under half of its cores. Its cycle is 40 ms of Commit, 37 of steps and 12 of running, in turn. | Let a session keep a hot key's lock from batch to batch, so that Commits overlap rounds. That changes R26 and R30. A smaller Commit needs a new format. |
| 4 times with statements | 3.0 | Only about 14 of the 18 lead, which allows 4.7. Each was 65 to 90% busy or stolen. A step has a few keys and crosses the tunnel, so a transfer took 290 µs of the servers' CPU against 200. | Machines with their own cores and a real network, and fewer ranges for each coordinator to visit. |
| 3 times a write's p50 | 4.7 | Three commits in a row and the client's trip are about 25 ms there, by calculation. Half a cycle's wait and the stragglers add 13. | Only an answer at the Commit, or preparing in each range, goes under three. |
| a peak of 150,000 | 124,000 | At 77 µs, twelve cores that never waited would carry 156,000. They wait a fifth of the time. The profile is flat. | More workers, once the main job has been timed with them. |
| a p99 of 25 ms at 50,000 | 39, or 32 with four workers | The least is 2.3 ms. A transfer takes two cycles of 7 ms on nodes that are 60% busy, so any stall of 10 ms exceeds it. | The same. |
| a read and a decline in 50 ms at 80% of the peak | 63 and 164 | The median transfer takes 47 ms there. A read waits for every holder's cycle, and a decline may be tried three times and sent back. | Shorter cycles, which need less CPU for a step. |

The count that [outlasts its time among locks](../bugs/slow-count-beside-a-calm-status.md) was not worked on.
