# Asserting the rules

## The problem

Seam had 15 lines that assert, where Pebble has 1,262. Its rules were checked from outside: by the simulator's checkers, and by clients that notice a wrong answer.
A broken rule then shows late and far from its cause, or not at all if no read meets it. The work on speed that comes next rewrites exactly the code that keeps R1, R5, R19 and R34.

## The options

| option | against |
| --- | --- |
| Assert everything in every build, as TigerBeetle does. | An entry is applied by all its replicas, so a write that fails an assertion stops them all, and again at each restart. Seam halts one replica at a bad entry for that reason. |
| Assert only under a tag, as Pebble mostly does. | The checks that cost nothing would be off just where a bug does harm. |
| **Two kinds.** | Each assertion must be sorted. |

An assertion is always on only if it costs a comparison and rests on the process's own logic alone. Some that look safe are not.
"A write is later than the closed timestamp" fails if a timestamp overflows, and "a term only rises" fails if a peer sends the largest one. Both are therefore under the tag.

## What is asserted

| rule | where | in every build |
| --- | --- | --- |
| R34: an entry is applied in order, and only once it is committed and synced. No applied entry is replaced. | the Raft log | yes |
| An arena is released once. | `Arena.Release` | yes |
| R5: data is cleared only once the gate says Destroyed. This was there before. | `Replica.clearData` | yes |
| R5: a view that does not wait for readers takes away no data, key or history. | `Gate.Permit` | no |
| R1: a write is later than the closed timestamp, which never falls. | `eval.Write`, and the gate | no |
| R19: each quorum is a majority that counts in full, or is wide. It is worked out anew from the descriptor and the log, so a stale cache of the members shows too. | `assertSafe` | no |
| R6, R10, R12 and R20: what one entry may do to a range's ID, bounds, generation and members. | `rangestate.State.Apply` | no |
| No term or vote is taken back. | `promise` | no |
| A released arena is filled with 0xdb, and must still be so when it is next taken. | package arena | no |

The tag is `invariants`. The race detector implies it, so the race tests need no second flag and CI compiles nothing more for them.

The half of R34 that concerns messages has no assertion. One function decides when a message leaves, so a check beside it would only repeat it.
The simulator compares what each store says with what its disk holds.

## What they found

No bug. With the tag, 200 seeds left the traces of the build without it. The simulator's tests and scripts passed, and so did 40 seeds with damaged disks and the short tests of `node`.
The mutant `R34 applied` now stops at the entry that it applies too soon, where it used to show only in what a store said afterwards.
