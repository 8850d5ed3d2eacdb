# With slow syncs, a transaction's repeats each began anew

This is N11 of [the check of the promises](../runs/promise-checks.md). It cost time and no data.

## How it showed

Under `seam-chaos replay --nodes 3 --duration 2m --faults slow-hail`, two transactions went unanswered through 75 s of repeats, while others committed. Both had legs in several ranges.
Syncs took up to 640 ms, a node was killed about once a second, and each call had 2 s.

## The cause

The run's logs do not show single attempts, so this was found by reading, and then shown in the simulator.

- A leader had a hold recovered after 150 ms, or 350 ms if its coordinator was known to be slow. With such disks one Prepare is answered a second after another, so the attempt was barred.
- A transaction asks for more than that only once it has been barred three times, and its age gets it past others only as it grows. Both belonged to the call. A call of 2 s had time for one attempt,
  so every repeat was the youngest transaction, and had never been barred.

## The fix

- A leader leaves a hold alone for at least three syncs of its range's majority. That also lifts the limit of 5 s where disks are slower still.
- A coordinator remembers the age and the patience of named transactions that got no answer, at least the last 4,096, and a repeat takes them over (`txn/standing.go`). A Commit that goes unanswered counts as a bar.

`TestSlowDisksDoNotHaveALiveTransactionBarred` and `TestRepeatKeepsItsAgeAndAsksForMorePatience` show the two.

## What it cost, and what is left

Where a majority's syncs take over 50 ms, a dead caller holds others up for longer. A repeat through another client began anew, which [is fixed too](bug-repeats-from-new-clients.md).
A call is still answered only if its deadline allows for one whole attempt, which is up to four syncs.

## A second reader

A transaction's age only orders waiters and says who may wound whom, and its patience only says when a home is asked. The home alone decides, and each attempt has a nonce and a birth of its own, so no answer depends on what a repeat takes over.
The wait of three syncs could [outlast the slow disks](bug-holds-spared-too-long.md), which is fixed. No existing test was changed.
