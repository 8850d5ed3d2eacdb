# A damaged store that was long replaced is still waited for

This is open. It costs time and no data.

## How it showed

In two runs of [the check after the last fixes](promise-checks.md), ranges stayed unavailable with every node up. In each a store had been damaged and its node restarted, and later another store was removed by force and a machine rebooted.

## The cause

Since [the fix of F21](f21-damaged-store-without-its-successors.md), a damaged store is declared gone only once its ranges have replaced it, and only by the process that set it aside. If that process ends first, nobody does.
A range with a gone voter and a rebooted one asks every store that is not gone, and so waits for this one. The fix of F21 stays, since the bug before it gave a wrong answer.

## What would fix it

The folder could record which store it set aside, and the proof that it ran that store itself, so that a later process can finish. That was not tried, for lack of time.

## The test

`TestDamagedStoreIsNotWaitedForThoughItsNodeRestartedWhileRefilling` is expected to fail. It passes without the restart.
