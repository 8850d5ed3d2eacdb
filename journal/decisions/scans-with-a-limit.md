# What a scan with a limit involves

## The problem

[Among half a million ranges](../runs/half-a-million-ranges.md#a-current-scan-of-everything) no current scan of all keys ended, even with a limit.
The Go client's `Scan` already sealed only the ranges that it read. `Iterate`, `seam scan` beyond 1,000 keys, HTTP, gRPC and both packages sealed the whole span.

Over HTTP and gRPC the limit is the size of a page. All pages show the first one's timestamp, and together they are linearizable. So the first page had to hold every busy range of the span still, though its caller might want no other.

## The options

| option | verdict |
| --- | --- |
| Seal the first page's ranges at a timestamp that covers the stores' high-water marks, and read later pages at that. | **Wrong**, though it was the plan. Later pages would miss no earlier write. But a write to the first page's range lands above the timestamp, and a later one to an unsealed range can land beneath it. That is [the anomaly](scans.md#the-problem) that sealing is for. |
| The same, only in spans of thousands of ranges. | The promise would depend on a number that callers do not know. |
| Seal the whole span when the second page is asked for, and check that the first has not changed. | The pages would have two timestamps, and the check fails wherever the keys are written. |
| Have every store hold back its writes for one round, in place of each range. | It asks by stores, but stops all the cluster's writers for ten keys. It also needs every leader among those that answer, which is again a fact about each range. |
| **The caller says that it wants no more.** | Chosen. No answer is weaker than it was. |

## What Seam does

`ScanRequest.stop_at_limit` says that no page follows one which reaches the limit. The packages set it whenever their own limit fits in the page. If the page ends by its size, the node makes it again for the whole span, and gives a token.

A stream cannot take back what it has given, and a scan with a limit starts over with more ranges until it has enough. So a stream first reads the keys alone, and gives out nothing until they suffice. That reads its items twice, unless the first range has them all.
`Iterate` and `seam scan` go that way. `Pages` shows its timestamp, on which programs may rely, so it stays as it was. So does etcd's `Range`, whose `count` covers the span anyway.

## Listing and checking

`seam range list` and `seam check` asked every node for all its replicas, and gave it 3 s. A cluster that large always has some range without a leader, so they asked four times, and a check did all that again in each round.
They now go by pages of 8,192 ranges. A check surveys again only the pages that are unfinished. A node of 0.4 describes all its replicas for each page, and the command leaves out the rest.

## Measured

Three nodes had four cores each, with their data in memory. These are single runs, unless two figures are given. *Busy* means 5,000 writes a second to 2,000 of the ranges, and ten a second to any.

| | ranges | before | after |
| --- | --- | --- | --- |
| ten keys over HTTP; after, with `stop_at_limit` | 8,000 | 42 ms | 30 ms |
| | 80,000 | 81 ms | 31 ms |
| | 80,000, busy | 906 and 300 ms | 31 and 27 ms |
| `seam scan` of 1,001 keys that lie in 40,000 ranges | 80,000, busy | 2.4 and 2.2 s | **3.8 and 3.9 s** |
| a count of everything, and the nodes' CPU for it | 8,000 | 0.21 s; 0.78 s | 0.19 s; 0.51 s |
| | 80,000 | 1.8 s; 9.5 s | 1.4 s; 4.9 s |
| `seam range list`, and its memory | 80,000 | 2.7 s; 541 MB | 3.7 s; 131 MB |
| | 80,000, busy | 2.9 s; 569 MB | 3.0 s; 109 MB |
| `seam check`, and its memory | 80,000 | 2.4 s; 583 MB | 2.4 s; 112 MB |
| | 80,000, busy | 3.4 s; 593 MB | 3.2 and 3.0 s; 110 MB |

The 30 ms are mostly the start of `curl`. The count gains by [logging nothing](../bugs/wide-scan-logs.md), though in one run just after a restart it took as much CPU as before.
A scan whose keys are spread over half of its span loses, since it starts over eight times. Pages make the list and the check no faster at this size. They bound the memory and each node's answer, and the list no longer has 15 s for all its pages.

## What is left

A current scan that may be paged, or has no limit, still holds all the busy ranges of its span. Nothing here was run on hundreds of machines, where such a scan ran out of time.
The console still surveys the whole cluster at once.
