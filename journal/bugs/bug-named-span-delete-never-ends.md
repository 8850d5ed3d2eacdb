# No repeat finished a wide span delete with a request ID

**Found by** the independent test of the clients.

**How it showed.** A delete of 8,000 ranges had a deadline of 15 s, and was repeated as the manual says. No try got past 3,825 ranges.

**The cause.** Each piece's ID is made from the one before, so a repeat goes through them all. A piece that was done cost as much as a new one, and since ef3e152a each had also come to wait for the audit trail.

**The fix.** The client remembers the latest pieces that it has deleted, which are about 30,000 or more, so its own repeats and `RequestStatus` go straight to the first that is left.
The first piece is always sent. If its ID has been forgotten it gets a new timestamp, and so nothing that was remembered is used.

Other IDs for the pieces would let them be asked for in parallel. But a repeat would then not find those that an earlier client had deleted, and would delete them again.

**The cost.** A client keeps up to 16 MiB. [A new client](bug-span-delete-by-new-clients.md) still begins at the first piece.

**The test** is `TestEachRepeatOfANamedSpanDeleteGetsFurther`.
