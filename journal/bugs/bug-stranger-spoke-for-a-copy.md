# A stranger spoke for a copy, and a client followed its recovery

## How it showed

A cluster was down. A backup of one node and an empty node were started at two of its addresses, as for a drill. A running client got no answer from them.
Then the backup was recovered, and the client read an overwritten value (P2, X11).

## The cause

[A client crosses to a later lineage](f26-clients-and-the-two-sides.md) only by a process that it knew before. But it knew any process that another had named, and these two named each other.

## The fix

Only a process that is itself known can make another known. The chain begins with the first answer that the client gets.

## The test

`TestClientTakesNoStrangersWordForACopy` fails without the fix. It shares the set-up of its client with `TestClientFollowsNoRecoveryUntold`, whose steps and demands are as they were.

## What it cost, and what is left

If all the nodes that a client knew reboot at once, it works on, but knows none of them from then on. It must be restarted after a later recovery, and its error says so. It cannot tell that from the drill.

Backups of two nodes of three are a majority. If an operator names the third as lost, nothing is rebuilt and no lineage begins, and a running client that reaches them reads their old data.
To the client they are the real two after a reboot, which must serve. Only the operator knows better, so a drill must not use the cluster's addresses.

## A second reader

Reading found no way for a process to become known but by the first answer, a known process or the client's own node. `TestClientFollowsNoRecoveryUntold` has the same steps and demands as before.
