# Delaying real threads

A special build of `seam` has a hook before each of about 9,000 statements of the core, and sleeps at some of them during a storm.
The storm, its cluster and its checker are those of `seam-chaos`, so the only new machinery is the hook and the rewriter that adds it.
Of seven planted races it has caught five at least once, and a plain storm none, but a single run misses most of them more often than not.

## The problem

The simulator interleaves whole rounds on one thread. The race detector finds unlocked memory, but not two locked steps in the wrong order.
Such a window lasts microseconds, and a storm seldom falls into it.

## The options

An earlier prototype, on an older tree, ran its stores in one process, with an oracle of its own and a disk that could lose power. It caught all seven races,
and its plain storms three. But it was a second cluster and a second oracle to maintain, and chose statements by line number. We took the
smaller design, knowing that it is weaker: real clients send fewer reads, and seldom to a replica that is being removed.

## What it catches

All seven races were planted in one copy of the tree, each behind a switch of its own. A run has 20 s of faults on four nodes, and up to three
runs shared three cores. The plain storm is `seam-chaos run --nodes 4 --duration 20s --faults kill,pause`. Only a wrong answer counts as a catch.

| Race | Aim | Runs that caught it | While the aims were being tuned | Plain storm |
|---|---|---|---|---|
| A view is published before its batch is committed | replication | 2 of 2 | 1 of 1 | 0 of 1 |
| A read leaves the gate before it has its data | gate | 1 of 2 | 0 of 3 | 0 of 1 |
| A write buffer is dropped before the table reader hears of its keys | engine | 1 of 2 | 2 of 3 | 0 of 1 |
| A cache fill ignores a write that overtook it | engine | 1 of 2 | 0 of 3 | 0 of 1 |
| A replica's data is cleared before its gate closes | clearing | 0 of 2 | 1 of 2 | 0 of 1 |
| The cache is voided late, after a span changes | clearing | 0 of 2 | 0 of 3 | 0 of 1 |
| A small snapshot is installed without a sync | lifecycle | 0 of 2 | 0 of 1 | 0 of 1 |

The first, third and fifth also had one run with the same load and hooks but no delays, which caught the first. The last needs a loss of power, which killing a process is not.
With no race switched on, each of the five aims passed its one run.

## Wrong guesses

- The first aims were wider and caught one race of six. Code that runs seldom now has an aim of its own, with long delays.
- With 150 delays a second and memtables of 128 KiB, the engine did too little work for the checker's minimum. It now has 50, and 1 MiB.
- At first the delays went on after the other faults had ended. With reads held for up to 300 ms, a count of all keys then missed its deadline, with no race planted,
  and the run failed as not recovered. The delays now end with the other faults.
