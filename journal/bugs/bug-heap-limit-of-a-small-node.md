# A node with little memory spent most of its processor on garbage

This is the cause of N9 in [the check of the promises](../runs/promise-checks.md), and probably of the later failures of `copies`. It cost time and no data.

## How it showed

The storm `copies` did a fraction of the usual operations, and failed `sufficient`. Once (seed 384789267) it was not whole a minute after a reboot, as leaders kept sending callers away.
That run's logs were not kept. The same seed then took 21 s to be whole at that point, and nodes logged waits of up to 0.4 s for a processor.

## The cause

The fault `damage` sets `node.memory=64MiB`, the least that is allowed. That gave Go's heap a limit of 16 MiB, which counts the runtime's own memory too, and a node took 19 MiB.
So the collector never rested. One node had collected 2,495 times in about a minute, and over half of its profile was marking and sweeping.

## The fix

The limit is now 48 MiB at least. `TestHeapLimitOfASmallNodeLeavesRoomForGarbage` fails without that.
On the same four cores the same seed was then whole 2 s after that reboot, did 152,435 operations where it had done 19,334, and passed.

## What it cost

A node whose `node.memory` is under 192 MiB may take up to 32 MiB more. The limit on a node's memory is promised from 512 MiB up, as before.
