# Seeing a cluster that has no master

`seam check`, `seam range list` and the console all need a picture of every range. No node has a true one: the directory
is a hint, and replicas can only be asked one at a time while they split and merge. Times below are from a shared machine.

## The check works on keys, not on ranges

Listing the ranges and then verifying each cannot finish in a merge storm, because the list is out of date before its end.
So the check keeps the spans that it has not verified. A linearizable digest on the leader proves that the range holds
the span, and names a timestamp; each follower must give the same digest at that timestamp. A span whose range changed
goes to the next round, after a new survey. The check gives up only when nothing has been verified for `--patience`.

Three nodes of two threads, 8,000 nearly empty ranges, one run each:

| | `seam check` |
| --- | --- |
| all nodes up | 3.1 s |
| 0.3 s after one was killed | 4.1 s |
| 0.5 s after it was restarted | 4.5 s |
| 0.2 s after one was paused | 5.7 s |

`seam range list` took 0.5 s. Each digest is a gRPC stream of its own, which is wasteful, and was left so: with real data
the time goes to reading it. That case was not timed at full size.

A node that is down is named and left out, and is no failure. `seam status` already says that it is down, and a check that
failed for it could not tell an operator whether the other two agree.

## The console's history is in the page

A map of the past is most useful when it is already there. But then some node must poll all the others for ever, which is
the one thing that no node may do; and if every node serves the console, they all must. So a node surveys only when a page
asks, shares the survey among pages, and slows down as the cluster grows: every second for three nodes, every six for
300. The cost is that the map starts empty.

With 8,000 ranges on three real nodes, a refresh took 0.12 to 0.22 s and sent 62 KB.

The first version (ff615ec) found the newest descriptors by feeding them all to a directory table. `BenchmarkRefresh`
(300 nodes, 8,000 ranges, two threads) took 223 ms in one run, with half of the handler's time in the table, which copies a
path at each insert so that its readers need no lock. A range is gone exactly when a newer one holds its first key, so one
sort is enough: 85, 105 and 148 ms.

## A wrong guess

I took a replica's account of itself to include why it is not merging. The end-to-end test found that column empty: the
reason is worked out from state that only the range's worker may touch, and only when the leader is asked. That is the
right place for it, as it costs nothing otherwise. `seam range list` now asks each leader in batches, and the console asks
for the one range that is on show.
