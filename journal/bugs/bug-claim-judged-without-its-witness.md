# The simulator judged a claim that no witness had borne out

## How it showed

One seed in 600 of `TestLastingFaultsStraightAfterAStorm` reported a stale read. A leader that had been paused answered an old attempt with a claim, which no caller would have accepted.

## The cause

An answer with a claim is judged only once a witness bears it out, unless the read asked for no claim. The simulator looked for that in the call, and not in the attempt,
and meanwhile the call had given up on witnesses.

## Changed tests

It now goes by the attempt that is answered. A claim in answer to an attempt that asked for none is still judged at once, and so is every claim that a witness bears out.

A second reader found it as strict: only a claim that its own attempt asked for is left to the witness.
