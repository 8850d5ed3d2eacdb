# One forced removal missed another

This is fixed. It cost a range its majority, so that only `seam range recover` could bring it back.

## How it showed

It was known from reading, and tests then showed two ways (P48, A10).

- A was down, and `seam node remove --force A` had all its answers when it was suspended. A returned, B died and was declared gone, and A fell silent again. The first command went on.
- One node recorded A as gone, and fell silent before it had told another. A returned, B died, and the rest agreed to its removal. Then that node returned. This was the known issue `removals-miss-each-other`.

Either way two of three voters were gone.

## The cause

The nodes remember for a minute, or until they restart, which store they were asked about. Nothing checked that a mark came within that time. And a mark that one node held was final, though no other need ever hear of it.

## The fix

Each step that is recorded names the stores that the command counted as gone or about to be. A node refuses it if it knows of another, or if it no longer has the question with half its time left. The command then asks again.

Before any mark, the nodes that answered record a write-off in their lists of peers. The command goes on only if they are most voters of every range, without the store. A later command needs most voters too, so it hears of the write-off, and
counts the store as gone. Gossip carries it to stores that become voters later. Nothing but `seam node remove --cancel` ends it.

| other options | why not |
| --- | --- |
| Keep the questions on disk | Every refused or abandoned command would then hold up the others. A write-off is made only once all the checks have passed. |
| End a write-off when its first node says that it made no mark | That node's silence is the very case, so an operator's word would be needed all the same. |

## The tests

`TestSuspendedForcedRemovalDoesNotMissAnother` and `TestForcedRemovalDoesNotMissOneThatASilentNodeRecorded` each fail without their part of the fix. The second was the expected failure, and now stops the other nodes at the first step and at the last.
`TestForcedRemovalIsRecordedOnlyOnAnswersThatStillHold` has each guard, `TestNodeRecordsNoWriteOffThatMissesAnother` that a node applies them, and `TestUnfinishedForcedRemovalHoldsUpAnotherUntilItIsCalledOff` the way out.
The mutants are `suspended-removal`, `write-off-is-told` and `write-off-needs-most-voters`.

## What it cost, and what is left

A forced removal takes one more round, in which every node saves its list of peers. It is refused if most voters of some range cannot. A command that is interrupted after that round holds up the forced removal of a store that shares a range with its own,
until it is repeated or called off, and `seam status` says so. `Record`, `NodeStatus` and `RemoveRequest` have new fields.

An operator who calls a removal off while a node that has its mark is silent can still bring the two together. So can the loss of `PEERS` on every node that answers.

## A second reader

On real processes, a forced removal worked for a wiped node at the same and at another address, and beside a rebooted node, and was refused with two disks lost, where `seam range recover` worked. A command that was killed between its write-off
and its mark left the cluster whole once its node was back. It held up the next forced removal, and no recovery. That next one is still refused for up to a minute after `--cancel`, since the nodes remember the question, and the refusal now says so.
`seam status` advised `--cancel` without saying that every node must first be up, and now says it.

The former expected failure is as strict as it was. `TestSuspendedForcedRemovalDoesNotMissAnother` was unchanged, but had come to stop the command at its write-off, so nothing showed that the mark is checked as well, and its mutant had been given to a narrower test.
`TestForcedRemovalThatWasCalledOffDoesNotGoOnToMissAnother` now stops it at the mark, and the mutant is `mark-is-checked-too`. The change to `force-asks-before-each-try` is sound, since either guard is enough there.

## Two more gaps

That reader saw both, and each has since been reproduced and closed.

- **Two stores that were written off could meet in one range**, since placement did not know of write-offs. Had both marks been on silent nodes, their return would have cost the range its majority. A range now adds no second such store,
  and drops one that is a learner. One alone may still be used, so an interrupted command costs no repair. `TestNext` has the cases, and the mutant is `written-off-stores-stay-apart`.
- **A range could move wholly between the answers and the write-off**, to voters that did not record it. Unless every other node has recorded it, the command now asks again where the ranges are, and counts only those that have.
  That can add a second. The test is `TestWriteOffCountsTheVotersThatARangeHasAfterIt`.

A store that becomes a voter later, and a leader that places one, learn of a write-off by gossip, which sends it ahead of the routes and with the facts by which stores are chosen.

A second reader of these two found nothing, by reading. Both only refuse more. `TestNext` only gained cases, and the mutant that was respelled still removes the whole count.
