# F59: four ways for a limited reader to shut the others out

## How it showed

A reader that was limited to one prefix made other clients' scans, etcd calls and transfers fail for as long as it liked, and made an idle node refuse an admin's status.

## The causes and the fixes

A node now knows a caller by its certificate (`node/server/callers.go`), and the client behind the etcd API tells the node whom each request is for.

| the way | the cause | the fix |
| --- | --- | --- |
| scans on 5,000 streams | Turns went by stream. | Certificates take turns, and then the streams of each. |
| reads that wait, and use up the budget | Only a stream could overdraw it, so the etcd API stopped. | Every caller has a part beyond the budget that no other can take. |
| calls with a timeout of 1 ns | One shedder believed every caller's timeouts. | Each certificate has its own. |
| fences without end | A fence had every hold in its range recovered, and the rest between fences was only asked for. | A transaction that has had to begin again gives way only to a scan of its own keys, whose claimed age counts for five seconds at most. A leader takes no fence while its writers are owed half a second: as long as they waited, and four times the excess over 250 ms. With the first part alone, 4 transfers were done in 20 s. |

Where all clients have one certificate or none, there is one shedder and streams take turns, as before.

## The tests

Under the tag `system`: `TestLimitedReaderCannotShutOutAnothersScans`, `TestLimitedReaderCannotShutOutTheEtcdAPI`, `TestLimitedClientCannotMakeAnIdleNodeShedOthersCalls` and
`TestLimitedReaderCannotStopAnothersTransfers`. Quick ones: `TestMoreStreamsBuyNoMoreScans`, `TestConnectingAnewBuysNoShareAndTakesNoneAway` and `TestFencesThatNeverRestAreBarredHalfTheTime`.

## What it cost

Requests in flight may take a quarter more memory. A current scan waits for a repeated transaction on other keys of its ranges, for up to half of its fence's time.
After a scan has stalled with its fences up, current scans of those busy ranges waited for up to four seconds, where it was one. [That has been undone](bug-wide-scans-after-a-stall.md).

## What is left

A reader can still take half of the time of a range that it has keys in, and keep a write there waiting for a second. A writer's claim to be old is believed, on keys that it may write anyway.
[Some queues](../runs/resilience.md#what-falls-short) are not divided by certificate. [The processor now is](bug-processor-shares.md).

`hostile`, `costly`, `access` and `overload-large-etcd` pass. `overload-etcd` was run on four cores of a crowded machine, where its driver fell behind, and it is not settled.
With these fixes and those of F58 it served 2, 6, 14, 60, 65 and 74% of the peak, and without them 15, 15, 80 and 92%; the limit is 70%, and each passed once.
That may be a real loss, and it needs runs on a quiet machine. `overload` served 109% with them and 140% without, and both runs failed since the driver could not offer enough.

## A second reader

Two of the queues that are not divided were made to fail another client: [a range's fences](bug-full-list-of-fences.md), which is fixed, and [the window for etcd calls that are passed on](bug-shared-window.md), which is too.
Sending a range 20,000 reads of a held key did not stop another client's transfers. Beside a reader that never stopped fencing a busy range, a current scan took four seconds.

Reading found no cause for a loss in `overload-etcd`. Its calls are of one key, so they make no walk, and with one certificate or none the shedder and the budget's limit are as they were.

`wide` ran its driver out of files again, on four crowded cores (seed 479541630). The driver had about 3,700 open until 13 of the 27 nodes were cut off for seven seconds, and all 20,000 some ten seconds after the cut began.
A node that gets no answer dials anew every 150 ms, and the driver's proxy keeps two sockets for each attempt until the link heals. These fixes touch neither. The count did not fall in the 70 s after the
healing, and the nodes did not all find each other. The likely reason is that a proxy with no files fails the new attempts too, but that was not proved.
