# A damaged store that was long replaced is still waited for

This is fixed. It cost time and no data.

## How it showed

In two runs of [the check after the last fixes](../runs/promise-checks.md), ranges stayed unavailable with every node up. In each a store had been damaged and its node restarted, and later another store was removed by force and a machine rebooted.

## The cause

Since [the fix of F21](f21-damaged-store-without-its-successors.md), a damaged store is declared gone only once its ranges have replaced it. Only the process that set it aside knew of it, and of one at a time. If that process ended first, nobody did.
A range with a gone voter and a rebooted one asks every store that is not gone, and so waited for this one. The fix of F21 stays, since the bug before it gave a wrong answer.

## The fix

Before a damaged store is moved, its last record of itself goes into a new file, `DAMAGED`, if it ran at the node's present address. Every later process takes the list up, wherever it runs.
The file proves nothing: the peers and the ranges are asked as before, so a stale list or a copy of one can do no more than a process that had waited so long. A store that opens again after a crash is dropped from it.

The folder that was set aside gets a file `STORE` with the ID of the store and of its last start, by which it is later released. Its path would not do, since a path is used again once an operator has deleted the folder.

## The tests

`TestDamagedStoreIsNotWaitedForThoughItsNodeRestartedWhileRefilling` and `TestNodeDisownsEachDamagedStoreThoughItHasSinceMoved` fail without the fix.

## What it cost, and what is left

There are two new files. A store is still left to an operator, as a wiped one is, if nothing shows that the folder was its original: when `PEERS` or `DAMAGED` is lost too, when the start that
finds the damage is at a new address, or when no peer has heard of its last reboot.

## Changed tests

The first test slept 10 s for the store to be declared gone, and now waits for that and demands it. `TestNodeDisownsOnlyWhatItRanItself` has the same cases, and calls the two functions that `Disown` became.
Seven mutants follow their lines.

## A second reader

A copy of `DAMAGED`, a stale one, one from another cluster and one of a store that has opened again were followed through the code. None was found to have a store declared gone that a range names, or that has started since.
But [the label could release the wrong folder](bug-release-of-an-earlier-folder.md), which is fixed. Both changed tests are as strict as they were, and the first is stricter.
