# An etcd watcher did not get past an archival

**Who found it.** The independent test under stress, in two forms.

**How it showed.** After two large deletes in a row, the larger first, a watcher was cut off again and again. With nodes 5 ms apart, one that asked for previous values never got past a delete of 200,000 keys. Both ended as compacted.

**The causes.** A revision that is too large to hold was queued with a size of 0. The outbox then seemed empty, took the whole next revision, and left the first one's feed no memory. And a feed read a range 16 KiB at a time, so a batch of 32 MiB took 2,000 round trips, and outlasted the reader's turn.

**The fixes.** A queued revision has a size. A range's pages grow fourfold, to 1 MiB, as far as the feed's memory allows.

**The tests.** `TestLargeRevisionKeepsTheNextOutOfItsOutbox` and `TestPagesOfABusyRangeGrowWithinTheFeedsMemory`.

With a round trip of 7 ms, the watcher then had all 200,000 deletions in 6 s. The Go client's feed took 2 s, where it had taken 18 to 27.
