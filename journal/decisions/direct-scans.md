# Reading the tables directly for scans

> The engine's own buffers have since taken the place of the memtables for plain writes: see [straight-to-tables](straight-to-tables.md).

A request's scan reads Pebble's tables through the direct table reader's indexes, and takes only the memtables from Pebble's iterator.
Wherever the two sides could disagree, it goes on with the iterator alone.
That made short scans faster, but **the target of twice as many a second was missed**.

## The problem

Three fifths of a scan of 10 to 100 keys was its first seek, in each of about nine levels. Each opened an iterator on a table, searched an index in the block cache,
and pushed a block through that cache which nobody would read again.

## Options

| Option | What came of it |
| --- | --- |
| Pebble's iterator, with indexes in small parts | Built first. It was no faster: 547 µs a scan against 501, in one run each. |
| A filter that tells which tables have any key in a span | Not built. It helps only scans with a near end, and by calculation spares under two thirds of L0. |
| A memtable of Seam's own, so that a scan needs nothing of Pebble | Not built. It needs its own log, and its own proof against damage. |
| **Merge the listed tables with an iterator that skips them** | Chosen. |

Pebble has no iterator over its memtables alone. But it can be told to skip tables by a property, so each table has a random ID, and the iterator skips those that the
direct table reader has listed. A table that is newer than the listing is simply read by Pebble.

## What could go wrong

A deletion on one side does not hide an entry on the other.

- If the deletion is on Pebble's side, the listing still has the entry. That matters only for a clearing, an install, or a sweep that removes a key's last trace.
  Those note their span, and are counted while they are under way, and a scan there is left to Pebble until the next flush is listed.
- If the deletion is listed, a newer table on a lower level may still have the entry. The scan then meets the same stored key on both sides, and hands over.
  My first version did that only for deletions, and would have returned an old value that an install had replaced. I found that by reading, and no test had.

Handing over keeps the same pinned state (R4), since it only changes the iterator's options. A block that fails its checksum is handed over too, so that Pebble reports it (R21).
Each of these guards has a mutant, and `TestDirectScanAgreesWithPebble` compares the two ways while tables are installed, swept and compacted.

## What it gained

`scripts/scanload -ledger` scans 10 to 100 keys from a random account, while `seam bench ledger` runs. It checks each page's first key, length and order. Neither build was profile-guided.
Three nodes on one shared machine held 4 million accounts with `node.memory=512MiB`, under 15,000 ops/s. Each was cut to one core, so that the servers were the limit. In turn:

| scans a second | first series | second |
| --- | --- | --- |
| `89fcf31` | 8,546, 8,061, 10,460 | 9,107, 9,013, 10,996 |
| the direct scan | 13,934, 11,998, 9,962 | |
| **and a goroutine for each slot** | | 11,845, 11,069, 15,015 |

That is 1.2 to 1.4 times in the second series, and 0.95 to 1.6 in the first. The ledger's writes kept their pace in the four runs that counted them.
The newer build has many other changes too. On three machines of 4 cores, with 8 million accounts and 40,000 ops/s, two scanning machines got 22,086, 21,056 and 17,420 a second from the direct scan,
and 18,914, 17,579 and 17,338 from `89fcf31`. There the servers were under half busy.

In `BenchmarkLedger` with 30 million accounts, where the tree is deeper, a scan took 159 µs against 305 at `4c569aa` (one run each, on two machines).

Values of 4 to 10 KB gained little: 69 µs a request against 81, and 673 µs a scan against 1,472, in one run each. A write still costs 38 KB of tables
([value-separation.md](value-separation.md)).

What is left has no peak. Of a saturated node's CPU, reading blocks from the page cache is about a sixth, Pebble's side a seventh, and copying, encoding and sending the items a fifth.

## Wrong guesses

- A goroutine for each scan looked free. Growing its stack was 6% of the node's CPU, so a scan's slot now keeps its goroutine while others wait.
- I expected blocks of 4 KiB on the upper levels to help. One node served 5,342 and 4,570 scans a second with them, and 6,984 and 7,655 without.
- My first measurement showed no gain at all, at 15,000 a second. The servers were little over half busy, so the limit was probably the one scanning process. The Go client still makes three allocations for each item.
