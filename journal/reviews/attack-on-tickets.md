# An attack on tickets and payrolls

A second reader, who had not written the code, attacked [tickets](../decisions/tickets.md) and [payrolls that run apart](../decisions/payrolls.md) once add locks were on by default.

## What it found

| fault | kind |
| --- | --- |
| [A coordinator that missed a change of sequencer was kept out for ever](../bugs/stale-sequencer-keeps-a-node-out.md) | spreading stopped for good |
| [Payments with deadlines drove the ranges' time ahead of the clock](../bugs/tickets-wasted-timestamps.md) | slower than one coordinator, and early declines |
