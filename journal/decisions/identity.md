# Who is a store?

A store's cluster is written inside the store and inside each descriptor, and is checked before anything is loaded or believed.
A store counts as gone only when an operator or its own node says so, and an address proves nothing. Of two processes on copies of one
folder, the later names the earlier as its predecessor, and peers admit only the later.

The rules as they stand are in [irreversible-steps.md](irreversible-steps.md).

## The problem

A review of real processes found seven bugs with one cause: a hint was taken as proof before a step that could not be undone.
A store from another cluster left 0 of 100 keys in a healthy one. A reused address lost an acknowledged write whose disk was intact.
A clone forked a range. `init` on two wiped seeds founded a second cluster in 10 tries of 26. [bugs.md](../bugs/earlier.md) lists them all.
The simulator could not have found any of them, since it handed each node a true list of the stores.

## Two processes with one identity

These options were weighed by argument. Only the last was built.

| option | what is wrong with it |
| --- | --- |
| The later start wins, by the clock. | One wrong clock shuts an honest node out. |
| The higher count of starts wins. | A restored disk has a lower count, and is honest. |
| Each peer remembers the incarnations that it has seen end. | Two peers may see two copies in opposite orders, and between them end both. |
| Keep the register in a range. | That range must recover too, and cannot before its stores are admitted. |
| **The process itself says what it succeeds.** | It costs a restored node one more greeting. |

With the last, a process that hears of a higher tenure either finds itself named, and stops, or takes the next. Only another process can
name it. Two property tests of 200 seeds each check that a store which runs once is never shut out, and that exactly one of two copies is left.

The loser sets its store aside and joins as a new one. To exit would have been simpler, but a service manager would start it for ever, and the
cluster would stay a node short.

A copy keeps the original's incarnation only if the sync counter was copied too. The counter now names its own file, so that takes a copy of the machine's memory.

## A wiped node

It used to make its old store gone, by having its address. That now only starts the repair at once. The price is that a reboot during the repair
waits for the operator, and that any later survey waits for the old store until it is declared gone.

## Joining

"Join only through your own `--join`" fails one case that must work: all the seeds are wiped, so their lists lead only to each other. From inside, that
is the same as a new cluster at old addresses. What differs is the command line of the node that comes looking, so an empty node follows a caller whose list
equals its own. Following any caller whose list merely contains its own would have captured a new single node at a dead seed's address. Such a node now neither
joins nor founds without being told. Every `init` waits until each node has been up for a second.

## A founder's old copy

Nothing can stop a copy that knows of no other node from serving. What can be stopped is its descriptors overtaking the real ones. Comparing histories entry by
entry would need the logs, which are truncated. So each lone incarnation of the founder is a history of its own, and two histories never connect.

## What finds these

Each fix was taken out, and random runs were left to find it. The seeds are those from 2,000,000,000 on.

| taken out | in the simulator | on real processes |
| --- | --- | --- |
| A store's check of its cluster | 30 of 60 seeds, beginning with the first, find a foreign descriptor in a directory. Without that check the same number fail, 20 of them with a cluster that never settles. | The one run of `foreign-folder` failed because the node was not refused. It lost no write. |
| An address is no proof | 41 of 60 seeds, beginning with the second, find a store counted as gone on nobody's word. Without that check, none of 300 lost a write. | The one run of `reuse-address` lost acknowledged writes. |

With the fixes in, 1,300 seeds gave no wrong answer and lost no write. One made no progress while most of its nodes stayed slow.

## Wrong guesses

- The tenure first named only what was above it. A copy with an equal number could then be admitted without naming the original, which later took its place back. A
  property test found that, and peers now admit only a process that names the incarnation that they knew.
- A store that was known only by its ID was not gossiped. The survey compares rosters, so that could have stopped it for good.
- Only a sole voter with a roster of one waited to be found. The simulator restored one that knew of a second node, and not of the third, and it forked. Every sole voter now waits.
- The storm that founds a new cluster at an old address kept an etcd client pointed there, and blamed Seam for the answers.
