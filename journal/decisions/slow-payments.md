# Counting payments as their callers see them

## The problem

The console showed 219 requests a second at 38 ms, while callers saw 2,230 at 225, and it named no hot account. It counted the coordinator's steps, each of which carries parts of many payments.

## Where to count

| option | verdict |
| --- | --- |
| At the coordinator alone | It misses what the public API refuses or gives up on, and the wait of a batch for its slowest member. |
| In the clients, which would report to a node | It is exact, but needs a channel for each language, and says nothing when the cluster is in trouble. |
| **At the public API, and at the coordinator for all others** | Chosen. A flag in the transaction keeps it from being counted twice. |

A Go client's attempt carries its age, so the time covers earlier attempts. Its failures are counted by attempt, since only the client knows which is the last. An attempt that is merely sent to another coordinator is not counted.

I first took the age to be enough. Then I froze the coordinator for 0.4 s: callers saw a p99 of 428 ms and the console about 50, since the requests had waited in its socket. The time now goes by the clocks where they show over 10 ms more.

In a run of 96,217 transfers at 3,000 a second, the histogram counted 96,217. The console showed 3,010 a second at a p50 of 6.2 ms, against the driver's 3,002 at 6.4, and 2,640 a second on the house account.

With 4,096 in flight on three nodes of four cores, Go made 68,600, 67,600 and 78,900 transfers a second. With the counting taken out it made 32,300, 71,700 and 81,300. The low run, the machine's first, was not traced.
The other two pairs put the cost at 3 to 6%, which is less than the runs differ by, so it is not settled. Each transaction over the threshold takes a mutex, which is the first thing to suspect.

## The log

Logging the first few that pass the threshold would show only those just above it. So a node keeps the four slowest of each two seconds. A transaction notes three times and three keys as it goes, and a line is made only for one that is kept.
Single writes were first left out, since the server answers those in groups and no longer has their requests by then. The range's leader still has them, with the times of their arrival and proposal, so it now logs them as it answers.
That costs two subtractions and a comparison for each write, which was two samples of 375 in one profile of the ledger on crowded cores. In an overload every write is slow, so one that is no slower than the fourth of its window takes no mutex, and the line has no count. A write that never applies is not logged.
