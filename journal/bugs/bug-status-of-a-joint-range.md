# Status called a range whole while it was still replacing a dead voter

## How it showed

A node came back as another store, and its ranges began to replace the old one. After 1.6 s, status called no range under-replicated, and every `/readyz` passed. That is what the runbook waits for, so the next node's folder was restored.
Four ranges then waited for the dead store for good, and a forced removal was refused, which leaves `seam range recover` (P11, P53).

## The cause

While a voter is being replaced, a range has four, and needs a majority of both the old three and the new three. Status counted three that worked among the four. But the old three had only two, and could spare neither.

## The fix

Status counts the old voters and the new apart, and a range is under-replicated if either has too few that work.

## The test

`TestJudge` has three cases of a range whose voters are changing. The two with a dead voter fail without the fix.

## What it cost

A range is called under-replicated for some milliseconds longer. Nothing that is stored or sent has changed.

## A second reader

By reading, it holds, also for a range that grows from one or two voters. Outside a change of voters the count is what it was. The test gained cases and lost none.
