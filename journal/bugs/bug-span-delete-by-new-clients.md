# Repeats by new clients do not finish a wide span delete

This bug is open.

It is what is left of [the same bug within one client](bug-named-span-delete-never-ends.md).

**How it shows.** A span delete with a request ID needs longer than its deadline, and each repeat comes from a new client. None gets further than the first.

**The cause.** A new client must send every piece that is done, to learn the next one's ID.

**What was tried.** The client asked for the status of those pieces, which needs no entry in the audit trail. That was wrong, as the independent test of the core found by reading it.
After a salvage, a range refuses the repeat of a piece whose record is in doubt, but a question still shows that record. The client would have made the next ID from a timestamp that may be wrong, and deleted the rest again.
Nodes of ef3e152a answer so too, so the change was undone. `TestRepeatOfASpanDeleteStopsAtAPieceInDoubt` guards that. It had only made each piece cheaper, so a wider span would still not have ended.

**The test** is `TestRepeatsByNewClientsFinishASpanDelete`, which is expected to fail.
