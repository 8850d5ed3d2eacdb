# Scans over dead keys

## The problem

A scan stepped through each key under a span delete. It remembered a stretch of dead keys only if that began where the scan did, so one stuck job at the head of a queue
made every poll pass all the jobs that were ever deleted behind it.

## What was built

- **A leap.** Each block's latest timestamp is in its table's summary. After 16 dead keys under a span delete, a scan leaps to the first block or buffered entry that may be later.
  The first scan of 50,000 deleted keys now takes under 500 steps.
- **Gaps anywhere.** A gap may follow any live key. The third poll behind a stuck job takes under 20 steps, where there are 5,000 deleted jobs, collected or not.

Those are the bounds of the tests in `mvcc/scan_test.go`. Nothing was timed.

The leap first asked each table's index from the scan's own key. A sparse table has one block over a wide span, and that block's one late entry stopped every leap. It now asks from where each table's cursor is.

## Writes among the dead

A write used to cut a gap short at its key. So a queue with random names or several priorities kept no gap for long. A write now cuts out only its own key, and a scan joins the pieces again once that key is dead too.
A gap pays for one cut with every 16 steps that it saves, up to 8,192 between scans. After that it is cut short, as before, so a span that nobody scans soon costs its writers nothing.

The median poll after 100,000 jobs, in one run each, with three nodes on three shared cores. A fresh queue's took 0.3 to 0.4 ms.

| the jobs | before | after |
| --- | --- | --- |
| in order | 0.46 ms | 0.38 ms |
| behind a stuck one | 0.39 ms | 0.28 ms |
| with random names | 25 ms | 0.44 ms |
| with three priorities | 19 ms | 0.52 ms |

A flag for blocks that hold only deletions was not built. A deletion hides a version in another table, so no block can be skipped on its own word.

## What is left

The first two scans on each replica still pass keys that were deleted one by one, and those that are still in a buffer. For 100,000 that took 20 to 90 ms each.
A scan in the past gains little where jobs have random names, since joined pieces take the later age.
