# An attack on tickets and payrolls

A second reader, who had not written the code, attacked [tickets](../decisions/tickets.md) and [payrolls that run apart](../decisions/payrolls.md) once add locks were on by default.

## What it found

| fault | kind |
| --- | --- |
| [A coordinator that missed a change of sequencer was kept out for ever](../bugs/stale-sequencer-keeps-a-node-out.md) | spreading stopped for good |
| [Payments with deadlines drove the ranges' time ahead of the clock](../bugs/tickets-wasted-timestamps.md) | slower than one coordinator, and early declines |
| [A payroll that gave up kept free keys from everybody](../bugs/payroll-leaves-its-turns-behind.md) | a stall of 0.2 s |

All are fixed. Nothing lost or doubled a payment, passed a floor, declined one wrongly, or showed a balance that was never true.

## What was read, and held

| attack | why it fails |
| --- | --- |
| Join a batch, or get a lock, after its ticket was issued | Nothing is admitted while it waits, and the answers to its steps are kept from it. |
| Pass the ticket's end by a shared version, a computed key or a chosen commit time | The check takes the latest timestamp that it could need, after its keys are known. A time in a key allows no add lock. |
| Use a ticket of a sequencer that has begun again | It has another name, so the adds wait for new locks. |
| Pay a payroll twice, apart and then among the others | One that may have committed does not rejoin, and its request ID is an exclusive lock. |
| Starve a get at a follower, which cannot claim a key | Only leaders answer current reads. |

## What was run

A bank of 3,000 Zipf accounts with a fee compared every version in a feed with the acknowledged payments, and every decline with the balance just before it.
It also required that the fee's payments and gets were in the order of real time. The cores were crowded, and no run had a wrong answer.

| run | payments |
| --- | --- |
| Four nodes, spreading forced, with kills, pauses, splits, merges and repeats. One run also had payrolls, deadlines, statements and a maximum. | 223,060 in three runs |
| The same faults, while waves of load crossed a threshold of 30 | 64,539 |
| Three nodes going from 0.3 to this release, and then the upgrade | 99,174 |

With spreading forced, the scenarios `cards`, `standby` and `standby-place-lost` each passed once. So did 59 of the simulator's 60 seeds from 71,000,500,000.
The other had one key too many in its standby, and passed once the test's own late puts were dealt with.
No real sequencer was cut off one way, and no real clock was wrong. The simulator's storms have both.

## What costs only time

- A coordinator whose ticket is slow uses the next sequencer for a second, and is meanwhile kept from the fee account. Its refusals can make clients stop spreading for a minute. That is argued, and was not run.
- Spreading also stopped where the busiest accounts were nearly empty, as designed.
