# A successor that votes before it has data

**This is a model, and the store still drops a dead voter early.** The model is [successor_test.go](../../internal/testing/model/recovery/successor_test.go).

## The problem

[The early drop](farewells.md#dropping-a-dead-voter-early) leaves a range on two voters for a whole refill. If one of them then fails, the range stops, even though the dropped node is back. Release 0.3 went on there.
But without the drop, a power cut during the refill stops the range. And the model refutes a survivor that goes on alone. So a remedy needs a third store in both quorums.

## The design

A, B and the dead C are the voters. The successor D is sent only the range's descriptor, which takes no time, and from then on the log. It is recorded, and replaces C by an ordinary joint change. Its data follows.
It votes and acknowledges as any voter does, so R19 needs no change. It has three rules of its own, and the model breaks without each.

| rule | without it |
| --- | --- |
| It may be elected, to hand on its log, and then gives way. It serves nothing. | A and D commit an entry, and A dies. B cannot get D's vote, and the range stops. |
| Its log begins no later than where each other voter's ends. | B is behind that, and D has no snapshot to send. |
| Its data arrives beneath its log, and does not replace that. | A late snapshot drops an entry that D had acknowledged. |

## What the model says

No data reaches D in the searches for liveness, as a refill may take hours. C may speak at any time.

| search | states |
| --- | --- |
| safe with a restore as it joins; once it votes | 4,550,495; 2,211,185 |
| safe with a late message; with a clone of D | 741,233; 599,028 |
| C returns and either survivor dies, at any moment of the change | 49,096 each |
| once it votes, any two of A, B and D serve | 186,848 each |
| all three serve after two reboots; after a power cut | 1,174,022; 2,182,547 |

So it survives both stories, and can replace the drop.

## What is left

- A reboot before the change is over still stops the range, as with the drop.
- If C returns, and both B and D die, the range stops, where 0.3 went on with A and C. That takes three machines' faults, and the drop's price took two.
- If B reboots while D is away, the range waits for D. With the drop it went on.

## Before it is built

- The model lets the leader know where each log ends. The store must go by acknowledgements, and keep D's log while a voter is away, which competes with `log.max-bytes`.
- D must apply changes of members and records of incarnations with no data. It was not searched beside a split or a merge, so those must wait for its data.
- D can give no digest, so a check or a salvage must pass it over, and use only its log.
