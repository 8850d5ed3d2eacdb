# F58: five ways for one client to fill a node's memory

## How it showed

One client took a node with `node.memory=512MiB` to as much as 2 GB, in five ways. Each was memory that was charged to nobody.

## The causes and the fixes

| the way | the cause | the fix |
| --- | --- | --- |
| etcd `Txn`s that read the past | Their answers were gathered before anything was claimed. | Each answer is claimed from the connection's account as it comes. |
| `RangeStream`s that are not read | A walk asked up to 128 ranges ahead, and only the page in hand was charged. | Inside a node, every walk takes room from its caller's account before it asks ahead, and goes one range at a time without. A page that waits to be sent stays charged. |
| holds in many ranges | They were bounded only for each range. | The store counts them all, against a new part of the plan. Beyond either limit a step comes out of its certificate's ration, up to twice the limit. |
| inspections | A connection could have thousands built at once. | A certificate has four reports of each kind under way. |
| a field that comes twice | The decoder kept the first one's buffer, and the budget counted the second. | A message that is smaller than it came is decoded afresh. |

Two more of the kind turned up. Requests that came together were each charged their average, so a large one that waited was nearly free once its small fellows were answered: now the last answer
gives back all but the least. And the pool took a certificate at each of its addresses for another client: now it finds the certificate that holds most first.

The guides gave three limits for memory (X17). All now give that of [the plan](../runs/resilience.md#memory), which has holds in it.

## The tests

Under the tag `system`: `TestReaderCannotFillMemoryWithTxnsOfThePast`, `…WithSlowRangeStreams`, `…WithInspections`, `…WithFieldsThatComeTwice` and `TestClientCannotFillMemoryWithHolds`.
Quick ones: `TestHoldsAreBoundedInAllRangesTogetherAndRationedBeyond`, `TestFieldThatComesTwiceKeepsNoBuffer`, `TestLargeRequestStaysChargedWhenItsFellowsAreAnswered` and `TestMoreMachinesBuyACertificateNoMore`.

## What it cost

Wide scans through the etcd API read less far ahead: all of them together about 10 ranges at 512 MiB, and 85 by default, while the answers are outstanding. Each batch is measured once more.
Transactions are refused as overload when a node's holds come to a sixteenth of `node.memory`. The plan's parts add up to more, still within 1.25 times. `client.Local` and `client.Responder`, which are for a node, have a new method each.

## What is left

Span deletes are still bounded only for each range. A leader judges holds by its own node's total, and a follower takes whatever its leaders do.

## A second reader

Every new charge was followed to its release, and no leak was found. The limits on holds are judged only where a leader admits a step, never in apply, and the steps that release holds pass them.
`-race -short` passes on `client`, `memory`, `replica`, `store`, `rpc`, `etcdapi` and `server`. The changed tests follow new signatures and expect what they did.
