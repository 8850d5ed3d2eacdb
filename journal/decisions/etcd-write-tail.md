# The tail of writes through the etcd API

At 901ca3c, three runs of `seam bench ledger --api etcd` at 20,000 requests a second had a write p99 of 130 to 180 ms in their second halves. A lost wake-up that a timer covers would look like that, so one was looked for.
None was found, and nothing was changed.

These runs had 200,000 accounts in 24 ranges. Three nodes and the driver shared six cores of a busy machine, which could not carry 20,000. Each second's p99 was set beside the host's stolen time, the nodes' flushes and collections, and the driver's lag.

| data | requests a second, for 28 s | slowest write, ms | what the slow seconds had in common |
| --- | --- | --- | --- |
| on ext4 | 5,000 | 32 | Three of the worst were 5 or 10 s apart. |
| on ext4 | 8,000 | 132 | One came every five or six seconds, with a p99 of up to 113 ms. Writes and current reads were slow alike, and follower reads and the driver mostly were not. |
| on ext4 | 7,000 | 38 | They were 5 s apart. Another process, which only synced a small file on the same disk, had a slow sync in the same seconds. |
| in memory | 7,000 | 13 | There were none, through a flush and several collections of each node's heap. |

Five seconds is ext4's interval between commits of its journal. In other runs the host took a third of the cores or more, and the p99 was 100 ms or worse for just as long as it did. The driver's own lag then rose too.

So the disk and the host can each make such a stall, and without them there was none in 196,000 requests. It is not shown which made the original ones, nor why 59bf68e had one in only one run of three.
To tell, repeat those runs with `--each-second`, and with the data in memory.
