# A wide scan never ended while ranges split

## How it showed

A current count of 4,000 ranges failed again and again while a few of them split and merged (F46; X16).

## The cause

The seals of a wide scan are put off, so that their entries do not delay the lifting of its fences. A write could not overtake such a seal, but a split or a merge could.
A write to the other half then spoiled the seal, and sent the whole scan back to its beginning.

## The fix

The leader logs the seals that were put off before it proposes any change or hands over, as it does before a write. Making the change wait would have been a timer, which a slow scan outlasts.

## Tests

The last two cases of the script `scan_seal_across_reshaping`.

## What it cost

Nothing: the seal's entry comes a little sooner.

## A second reader

It only added to an existing script. By reading, a split that is handled in the same pass over the waiting calls can still get ahead of a seal, which costs the scan one attempt. That was not reproduced.
`wide` was played again with the seed that had failed. It [fails on four cores as it did before these fixes](bug-scans-barred-ranges-in-turn.md), and showed another bug, which is fixed.
