# F42: a voter with a full disk was never filled

## How it showed

A range had two voters up, one of them with a full disk and no data, and took no deletes for as long as the third was down.

## The cause

A follower with a full disk is left behind unless its range has no majority without it. This range had none, and sent it a snapshot.
That was refused, because the follower's replica of the left neighbor was from before the split, and overlapped it. The neighbor had a
majority without that follower, so never caught it up.

## The fix

A replica that is in the way of such a pressing snapshot asks its own leader to press it too, for five seconds from each refusal. If its
own snapshot then finds another replica in the way, that one asks in turn.

## The test

`TestFullVoterIsFilledPastAStaleNeighbor`.

## What it cost

The neighbor's catching up uses the full disk's reserve as well. A poke can now carry the flag `pressing`.

## A second reader

Pressing at a neighbor's request was read, and its mutant is caught. Nothing was found.
