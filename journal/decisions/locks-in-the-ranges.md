# Locks in the ranges

A node now runs transactions in batches, and ranges only lock, read and store (R25 to R33). This entry is about the ranges' side.
Each key of each batch costs every replica a Lock and an Unlock, and a busy key is locked nearly all the time. So a lock must cost next to nothing,
and everyone else must still get a turn.

Figures are from four shared cores of a crowded machine. Trust their ratios.

## What a lock costs

| option | cost | |
| --- | --- | --- |
| A message and an engine record for each lock, as holds had | About 40 allocations for a transfer's three keys, on three replicas. This is a count, and was not built. | |
| One record for a range's locks | It is rewritten whole by every entry, however many locks a lost home has left. Not built. | |
| **One record for each step**, with packed lists | 2.6 µs and no allocation for each key in steps of 64, with its new version. 7.1 µs and 6 allocations in steps of one. | chosen |

`BenchmarkExchange` gives those. A record is its own encoding, and a table is immutable. So publishing a view copies a pointer, and saving compares two short lists.
Only the leader reads for a Lock.

## Plain requests on a busy key

The entry that unlocks a busy key locks it again. The first design had the leader answer "busy" while a write waited, which costs the batch a round for each write.
Instead an entry applies its Unlocks first, and the leader puts the waiting writes in the same entry. Neither side loses a round.

A current get is answered as of the new grant. **My first guess was that a span could be read likewise, at its earliest grant. That is wrong.**
Timestamps do not follow real time between keys, so the span may never have been in that state. The model gives the schedule. A span is read as of the
last moment at which its range had no lock. If none comes within 10 ms, the leader refuses Locks on the span.

## Scans

A scan can fence one range and wait for a lock in another, whose session waits for the first. The model deadlocks if a fence parks a Lock, and also
if the transaction keeps its other locks. With both rules it needs no timer, and a scan that keeps its fences succeeds at once.

That alone left scans as slow as before. A range rests from fences for 100 times any wait over 5 ms, to protect plain writers' tails. But every fence costs
transactions a batch, so each scan waited out a rest of up to a second. A fence that has kept out only Locks now costs a rest as long as itself.

`scripts/scanload -mixed`, on five nodes with ranges of 32 KiB, with 32 callers of three-key etcd transactions, 8 of three-key reads and 2 of scans. One run each:

| | transactions a second | reads | their p50 | scans | their p50 |
| --- | --: | --: | --: | --: | --: |
| holds | 1,618 | 16 | 228 ms | 3 | 1,044 ms |
| locks | 2,496 | 26 | 305 ms | 5 | 469 ms |
| locks, and the shorter rest | 1,101 | 468 | 16 ms | 91 | 20 ms |

It is a real trade-off: readers that never pause now take half of the writers' time. The middle row carries more, but only by starving them.

## A write's request ID stays under its key

The plan was to spell it as a key of its own, just after the write's, so that no account overflows. I kept spilling instead.

- A scan steps over all of a key's records at once, but over keys one by one. Among 100 accounts with 1,000 IDs each it took 1.6 ms, and **27 ms** with IDs as keys (`BenchmarkScanAmongRequestIDs`).
- A hot account's IDs outgrow its range either way, and its writes are transactions from then on.
- Old folders have their records under the key, so both places would have needed a lookup.

What made a spilled write slow was that it went through the log to be sent away, and waited for the key's lock to do so. A key takes no new ID while it has its mark,
so the leader now answers from memory. At 3,000 adds a second to one key, the p50 was about 2 ms before it spilled. Afterwards it was 10 to 29 ms with holds,
and is 5.5 to 6.5 ms now, in two runs and three. That is the two changes together, and the key still slows.

## Old folders

A home of format 13 does not have its transactions' values, so its decisions cannot become parts. Holds could also share a key.
Each attempt becomes a session that has ended, whose locks carry the old holds. Leaders finish it like any other, and the frozen code does the writing.

## Salvage

A Commit no longer writes any key, so a deposed leader's log cannot pay twice. The cutting of tails is gone.

A finished transaction that had lost a write in a doubtful span could give its repeat the first answer. A repeat now locks all its keys, and each grant tells of its span's doubt.
That was not enough. With a lost home, the record may have applied while a lock in a *sound* span was dropped. So a salvage marks each such key. Four guesses failed in the tests:

- To raise the doubt of a whole range for a span's lock. It refused repeats that had nothing to do with it. The span is now cut out by itself.
- To find a torn transaction's ID by its timestamp. Unrelated ones in a batch often share one.
- To doubt every transaction that ever wrote in a doubtful span. A range now keeps the time up to which it is known to be complete.
- To keep one period for a key. After two salvages it covered the time between them.

The price is that a repeat which wrote in a doubtful span after that time gets "outcome unknown", unless its version is still the key's latest, until the doubt is cleared. Once it is cleared, a repeat of a finished one gets its first answer on the operator's word.
Asking what became of an ID locks no other key, and tells only what its record says.

## The model

`internal/testing/model/sessions` searches about 900,000 states in 13 scenarios, and each of its 27 guards is shown to be needed. It has two keys, so a span's pieces,
shared versions, snapshots, restores, expiry and old folders are left to the tests of the real code. It shows that nothing deadlocks, but not that nobody starves.
It has since been extended for [add locks](add-locks.md#the-model).
