# etcd's count stopped 1,000 keys past the limit

The review of the manual's limits found it.

## How it showed

A `Range` of 100,000 keys with a limit of 10 gave a `count` of 1,010, with no error. etcd 3.4.16 gave 100,000.

## The cause

The count was cut short on purpose, so that paging would not cost the square of a span's size.

## The fix

The rest of the span is counted at the page's revision.

## What it cost

That page took 27 ms, where it had taken 1.7 ms. etcd took 27 ms too. Each is the mean of 20 calls to one node. The cost grows with the span, so a scan to the end of a large keyspace is slow. Seam's own API gives no count with a page, and pays nothing.

## The test

`TestCountIsWholeWhateverTheLimit`. It replaces a test that asserted the wrong count.
