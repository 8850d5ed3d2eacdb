# An STM on healthy ranges is refused while another range is lost

This bug is open.

It costs a retry, and no answer is wrong.

**How it shows.** While some range has no majority within reach, an STM's first read has a [provisional revision](f04-revisions-for-other-keys.md). A later read at that revision is refused if its key has changed since.
etcd's client then gives up, where the conflict would else have had it begin again. On busy keys that was 2 to 12% of the STMs, all on healthy ranges (P40). `TestSTMGetsOverAConflictWhileAnotherRangeIsCutOff` shows it, and is expected to fail.

**The cause.** The read could be answered if every round that gave out that revision had heard from the key's range. But a revision is only a number, and two sides of a partition can give out the same one at different times.

## What was tried

Each node was made to remember which stores had answered the round behind each provisional revision that it gave out. A later read through that node was answered if half of its range's voters were among them.
The expected failure then passed. But `TestRevisionThatCoversAKeyAtOneNodeMayNotAtAnother`, which was written to attack that, read past an acknowledged write: a second node, with a slower clock and
without word of the range, gave out the same revision after the write. So the change was dropped, and the test was kept.

That rules out every fix that stays within one node. The node that is asked sees the same messages whether or not the other has given out the revision, and must refuse if it has.
So either no two nodes may give out the same revision, or whoever gives one out must leave word where every later reader will find it. Both need an agreement that spans the cluster, and that holds while any one range is lost.
Seam has none: all its agreements are those of ranges.

A second attempt put the word into the revision itself. Of 16 provisional timestamps in a row, the read took the one that stood for a hash of the silent range's voters, and a later get was answered if its own range's hash differed.
The expected failure passed again. But a range can change its voters while it is cut off, and its hash then differs too: `TestRevisionDoesNotCoverARangeThatMovedWhileItWasCutOff` read past an acknowledged write.
Nothing bounds how old the first node's directory was, so a range would need every set of voters that its keys have ever had. It also put reads up to 256 ms ahead. That change was dropped too, and its test kept.

## What else was weighed

| | why not |
| --- | --- |
| answer, and leave it to the compare | A function that ends in an error commits nothing, so it would act on a state without an acknowledged write. That was F4. |
| answer with the key's latest value | It is not the state at the revision. |
| have the node remember which connection it told | A client that has endpoints on both sides can get the same revision from each. |
| put the node into the revision's low bits | Stores have no small numbers. |
| go by how long after the revision the key was written | That trusts the clocks, which is what F4 did. |

One design seems sound, and was not built. A node that can reach most of the cluster's stores first has them note the revision and the stores that were silent, and uses other low bits for it. A later read asks most stores again, and is
answered if no note leaves out its range's majority. That is a new protocol. It needs notes that outlast a restart, agreement on which stores there are, and the voters that the range had at the time. A mistake in any of those gives a wrong answer, to save a retry.
And the smaller side of a partition would still be refused.

## Arithmetic on such a revision

No write commits at a provisional timestamp or next to one, and the first read has raised its keys past it. So a compare with the revision plus one, which `SerializableSnapshot` makes for each key that it writes, fails for any later write to those keys.
It also fails for an earlier write that a faster clock put above the revision, and the STM then begins again. A read at one more or one less is exact at that timestamp, but is not held to acknowledged writes.
It cannot be, since Seam gives out the next timestamp to reads that have proof. `TestRevisionsNextToAProvisionalOneMeanTheSame` has these cases, but for the faster clock.
