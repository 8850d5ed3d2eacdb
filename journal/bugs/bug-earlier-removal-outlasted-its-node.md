# A removal that began before a dispute settled it, once its node had died

## How it showed

A second reader of [the checks before a move](bug-copied-before-a-check.md) tried each way in which an operator can end a dispute. A was wrong and led, B was its copy, and C was right. C's removal brought out the dispute, and so waited.
C then died. After `node.dead-after` the dispute ended by itself, and reads returned the wrong value. Nobody had said whom to doubt.

## The cause

A party that was already leaving was kept as a member only while its store lived. A dead one was replaced, and its opinion stood. But `seam node remove` was still waiting for the moment at which no range named the store.
It then declared the store gone, which strikes out its opinion.

## The fix

Such a party stays a member though its store is dead, so the removal goes on waiting. Cancelling the removal lets the replica be replaced, and a removal by force strikes out its opinion.

## The test

`TestNodeThatDiesWhileItsRemovalWaitsKeepsItsOpinion` fails without the fix. The mutant is `earlier-removal-outlasts-its-node`.

## What it cost

Such a range has two live replicas until an operator acts. It is disputed, and so waits for one anyway. Nothing that is stored or sent has changed.

## A second reader

The change only keeps a member for longer, in a range that already waits for an operator, and its test shows that a removal by force still ends the wait. It was read, and no bug was found.
