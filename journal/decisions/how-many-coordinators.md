# How many nodes coordinate

The first coordinator measures what all of them get done, and keeps a number only while it does better than the next smaller one.

## The problem

A round costs a step, and so a Raft entry, for each range that it touches. With n coordinators the same transfers take nearly n times the steps.
Where one coordinator's cycle is the limit and the cores are idle, that gains. Where the machines are the limit, it [took most of the capacity away](../bugs/bug-spreading-collapsed.md).
No size of batch tells the two apart. A batch is large whenever its round is long, also on long links and on full processors.

## The options

| option | what came of it |
| --- | --- |
| All nodes, once batches are large | This was release 0.4. On 54 nodes, 40,334 of 67,000 transfers failed from 15 s after a burst. |
| Four nodes at most | None failed there in the tester's trial. It gives up the threefold gain of eighteen machines, and three already lose on those 54. |
| As many as keep each batch at `txn.spread-from` | Argued only. On full processors a round grows with their number, so each one's batch stays the same, and nothing leads back. |
| Each client measures its own rate | Argued only. Hundreds of small clients would each see noise, and the most hopeful would decide for all. |
| **The first coordinator adds up everybody's tallies, and climbs a ladder** | Chosen. |

A sample takes at least 0.3 s and four rounds. The rungs are 1, 3, 6, 12 and so on. A rung gains if it carries 5% more than the one below, or a like load a fifth sooner.
One that gains nothing is tried again after 2, 8 and then 32 s. The client's rests from spreading are gone, since a load that is mostly contended now simply shows no gain. They could last a minute after a fault.

## Wrong guesses

- **A backlog looks like a load.** The first version climbed while one coordinator was working off a burst, and 1,498 transfers failed during the trial. It now waits while the latency is falling, and cuts a trial short that clearly loses. None failed then.
- **A fault spoils a measure.** In the tests' model, one coordinator was measured during a fault and three after it. Three then seemed to gain for good, though they carried 40% less.
  Under overload each neighboring rung is now measured again after 4 s, unless the present one did alike before and after its visit. To do that every 6 s regardless cost over a tenth of the peak.
- **A trial cannot be judged by its first sample.** On three real nodes the new coordinators were still connecting, and a rung that gains was left after 0.7 s. A trial now has a second.
- **Nor can a rung that has proved itself be left at a dip.** On a noisy host, three coordinators that carried 70,000 against 53,000 were left after one bad second, and not tried again for eight. Such a rung now outlasts a dip of 2 s.

## Measured

The 54 nodes shared three cores, 10 to 20 ms apart, with 2,000 transfers a second. These failed from 15 s after the trigger had ended.

| trigger | before | after |
| --- | --- | --- |
| 5,000 a second for 3 s | 40,334 | 0, 0, 262 †, 0 |
| a zone cut off for 15 s | 39,756 and 15,584, in the tester's runs | 0, 23,128 †, 0 |
| three nodes paused for 30 s | 23,406 and 27,467, in the tester's runs | 0, 0 |

† The machine's load was 137 on 32 cores, and the nodes got as little as half of their three. They stalled while one node coordinated. No control ran beside those two.

## What it costs

Spreading begins about 0.3 s later, and each further rung takes 0.6 s or four rounds more. Where spreading cannot gain, a load with large batches is slower for a second or two in every 32.
A Go client of 0.4 knows only "all nodes", so it spreads only on clusters of up to four. Against nodes of 0.4, the new client does as they say.
