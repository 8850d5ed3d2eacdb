# When a request ID is forgotten

A request ID ages by monotonic time that its range writes in its log, and never by comparing timestamps with a clock. A retry that was born before the
oldest records is refused, and reported as unknown. One key's records are bounded: IDs that carry a date are forgotten early, and others are refused.
That bound [has since been replaced](../bugs/bug-redated-id.md), because a retry that lost its date paid again.

## The problems

- **One slow clock applied an add twice.** The record got the slow leader's timestamp, and the next leader found it older than `request.keep` at once.
- **A retry outlived its record.** With `request.keep=1s` and an outage of 4 s, the client's own retry made 140 of 70. Writes without an ID were
  safe, since they carry their birth and are refused behind the horizon. Named writes carried it too, and nobody looked.
- **A key's records had no bound.** An account with 2,000 named adds a second gathers 170 million a day, some 17 GB, in a range that cannot split.

## Ageing

| Option | Why not |
| --- | --- |
| Expire up to a `last` that this replica saw `request.keep` ago | A node that restarts or a range that moves every day would never expire anything. |
| Keep such readings on each store's disk | They say what that store's clock showed, not what stamped the record. |
| Trust the clock once two machines agree on it | A lone founder's records were stamped before there was any vote. |
| **Log marks: "`last` was here at least so long ago"** | Chosen. |

Every replica times the marks from when it applied them, and the leader logs their new ages each quarter of `request.keep`, or each hour. Time that nobody measured does not count,
so an ID may last longer than promised but never less. A range without records logs nothing.

Nor does a gap of over a second between two of the store's votes on the clock count, since a leap looks just like a pause. At first it did, and the cluster's clock was
trusted to hold the horizon back. About one simulator seed in 5,000 showed that it cannot (6402083, 6242063, 6381103, 6393031 and 6432131 at the time). In each, a node
that nobody could outvote restarted with its wall clock over a year ahead, so that by the cluster's clock every record was old. Then its monotonic clock leapt, which made every mark old too.

| Option | Why not |
| --- | --- |
| Exempt it, since both clocks were wrong | The store can see that it missed its ticks, so the case is not undecidable. |
| Expire nothing until a store has been up for `request.keep`, or ten minutes | A leap after those ten minutes does the same harm. |
| Count a second of each gap, as the cluster's clock does | Each leap would still cost a second, and a lone node has no peer to take it back. |
| **Count none of it** | Chosen. A real pause makes IDs last longer by its length. |

A merge is the weak point. It must take the later of the two horizons, because a replica may already have swept up to its own, and then one range's marks
expire the other's records. Two things keep those safe from one wrong clock. A horizon is never later than the cluster's clock was `request.keep` ago, less two seconds for a leader whose monotonic clock has just leapt.
And while two clocks disagree and neither can be outvoted, versions take the earlier time but records the later. A horizon for each part of a merged range
would be exact whatever the clocks do; it was not built, since an archival makes hundreds of parts.

## The bound

| Option | Why not |
| --- | --- |
| Spread a key's records over other ranges | Each named write would become a transaction. |
| Forget the oldest early | A repeat from a restarted program looks new, and would apply twice. |
| Remember the forgotten in a filter | 170 million take 200 MB at 1% false matches, and each of those refuses a good payment. |
| Refuse new IDs once the key is full | Honest, but the busy account stops after 20 minutes. Kept for plain IDs. |
| **Let the caller date the ID** | Chosen for busy keys. |

The date is the write's birth, kept by the caller rather than by one call, so the rule for late retries covers it: behind the horizon, the answer is "unknown".
Dated records have a horizon of their own, which the leader raises halfway to the present whenever they pass `request.max-bytes`. With one horizon
for both kinds, a single plain ID would have held all the dated ones for a day. The sizes above are worked out from about 100 bytes a record;
`TestBusyKeysRecordsAreBounded` shows the bound at 32 KiB, and nothing was run at the full size.

## What remains

A second call with a plain ID, which began within `request.keep` of the first but reached the range only after it, applied again. That [has since been closed](../bugs/f11-late-repeats.md).
