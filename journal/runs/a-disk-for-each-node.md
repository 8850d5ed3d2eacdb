# The main job with a disk for each node

## The question

One machine cannot hold ten minutes of the main job at full size, and its three nodes share one disk. So two things are not known from it:

- Are history, dead values and the compactions' debt level after ten minutes, now that the sweeps go by their delay?
- Is the tail of the syncs the shared disk's?

Four machines of 8 cores are the fewest that can tell: three nodes and a driver.

## The answer

**History is level, and the disk was not. The tail could not be judged:** these machines could not carry the job. No answer was wrong.

They had 24 GiB free, so neither run had the full 60 million accounts. Their network was tunnels, which took 0.8 of each machine's 8 cores, with round trips of 2 to 20 ms. Their hosts took up to a third of a node's time. The build was a4ccddae, with 8,000 ranges and no fault.

| accounts | ops/s offered | what happened |
| --- | --- | --- |
| 16 million | 550,000 | It was ended after 85 s, with 3.7 million requests failed. The driver's machine was saturated, with a backlog of 6 GB, while the nodes had 2 to 4 cores idle. |
| 8 million | 400,000, for 660 s | The write p99 was 0.2 to 4 s from the start. In the first 350 s, 231,000 requests failed. From then on the hosts took more, two disks nearly filled, and **49 million failed**. All 63 million keys were read back. `seam check` had not ended after 100 s. |

This is the node whose host took least, in the second run. Sizes are in GiB.

| second | 15 | 95 | 175 | 255 | 335 | 440 | 530 | 620 | 650 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| history | 0.3 | 1.8 | 2.8 | 3.2 | 3.2 | 3.1 | 2.7 | 2.6 | 2.5 |
| dead values | 0 | 0 | 0 | 0.3 | 0.6 | 0.7 | 1.2 | 1.5 | 1.7 |
| compactions' debt | 0 | 0.3 | 0.8 | 1.0 | 0.5 | 0.5 | 0.9 | 0.8 | 1.0 |
| the engine's files | 7.5 | 8.7 | 10.6 | 12.7 | 14.2 | 16.8 | 17.2 | 17.9 | 13.9 |

- **The files' growth was [a bug](../bugs/digests-kept-replaced-tables.md).**
- **Dead values had not levelled**, though they stayed under an eighth of the store.
- **A steady state costs a third of a node's CPU at this size.** Collections took 14%, compactions 9%, and moving live values 8%. The first two minutes of any run have next to none of that.

## Leads

- The slowest node was avoided 13 times in six minutes, and each time got leaders back. 1,300 transfers of leadership timed out. The seconds of waiting may come from that, and not from the lack of CPU alone.
- Past its peak the cluster served as little as a fifth of what was offered. The hosts' share and the nearly full disks may explain that, but it was not traced.
- A client with millions of calls waiting uses all its cores, and may be what keeps the backlog from draining.
