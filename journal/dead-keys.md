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

## What is left

Keys that were deleted one by one are still passed one by one, by the first two scans. So are those that are still in a buffer.
