# A node that had just started called a repeat invalid

**How it showed.** The first long replay with calls over HTTP and gRPC (seed 803327948) failed `replay-error` 31 times, and the next (31188534) eight times. Each followed the start of a node on an empty folder:

    INVALID: the time of the write's birth, -332122956, is no timestamp

Some of those calls repeated a write that had applied. The guide makes a 400 final, so a caller whose first answer was lost would have booked a made payment as failed (P24, P67).

**Cause.** A node's clock reads 1 until it has learnt the time. A named write is dated back by the age of its call, which made that negative, and a range refuses a negative birth before it looks for the ID.
Until the public API, a node's own client sent no named write.

**Fix.** The birth is at least 1. The range then finds the record, or says when to be born again. Zero would not do, since it means that the call has no age.
To refuse calls until the node knows the time would cost availability for nothing. A transaction's age is not validated, and a negative one only makes it late.

`TestNamedWriteHasAValidBirthBeforeItsNodeKnowsTheTime` fails without the fix.
