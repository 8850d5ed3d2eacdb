# The log on a disk of its own

## The problem

Every write waits for a sync of the Raft log. When three nodes compacted heavily on one disk, its syncs fell from over 5,000 a second to
as few as 450. A second disk takes the log out of that queue, but a store in two places can be put together wrongly.

## The options

| | for | against |
| --- | --- | --- |
| a second path, given to all that open a store | no link | setting aside, mending and salvage each need the flag, and a forgotten flag looks like a lost log |
| **a link from the store to a folder with a random name** | they all work unchanged, and a store that is set aside keeps its own log | a copy of the data folder shares the log |
| a link to one fixed name | simpler | another node's disk has that name too, and a store's successor needs the name |

A link to nothing stops the node, where a missing log otherwise counts as damage. An unmounted disk is far likelier than a lost one, and may be so on every node at once.
A lock in the log's folder keeps out a copy of the data folder while the original runs. That a log is the store's own and recent was proved already (R21), and needed nothing new.

Moving an existing log is left to two commands, which the error prints. A copy between disks that survives a power cut would be more code than all the rest.

## What it gains

That was not measured: no machine with two disks was at hand.
