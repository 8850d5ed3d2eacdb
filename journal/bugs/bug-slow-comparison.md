# Comparing a snapshot took far longer than installing it

## How it showed

A voter [compares a snapshot with its old data](bug-copied-before-a-check.md#outages-that-overlap) when no other voter is at hand, which is just when its range may commit nothing without it.
A second reader measured that for a store that had missed many merges. A snapshot of 18 MB that covered 2,000 replicas took 15 s to compare, on a shared core. No data was wrong.

## The causes

- Each replica had a comparison of its own, which checked and parsed the whole snapshot. So the work was the snapshot's size times the number of replicas.
- A comparison stepped over all of the old data, even when the snapshot's history did not reach back to it, so that a missing key proved nothing. A store that had missed a large delete read all that was deleted, for a snapshot of nothing.

## The fix

One comparison goes through the snapshot once, and through the replicas in the order of their keys. Where missing keys prove nothing, it seeks past them. It objects to the same things as before, and that snapshot now takes 0.3 s.

## Tests

`TestComparisonDoesNotReadWhatWasDeletedLongAgo` counts the steps, and fails without the seek. No test asserts the time of the first part. `TestComparisonObjectsOnlyToWhatLaterWritesCannotExplain` has the same cases as before,
each against one view and against five, and `TestComparisonJudgesEachViewByItsOwnTime` is new.

## What it cost

Nothing. A snapshot whose history does reach back has every value that the store then had, so the store reads no more than that and its own garbage.

## A second reader

One pass needs the views to be in order and apart, or a sound snapshot would be refused. The store's index gives them so. The seek skips only what could raise no objection.
The changed test keeps every case and its expectation against one view, and adds five views, so it is stricter. No bug was found.
