# Repeats by new clients do not finish a wide span delete

This bug is open.

It is what is left of [the same bug within one client](bug-named-span-delete-never-ends.md).

**How it shows.** A span delete with a request ID needs longer than its deadline, and each repeat comes from a new client. They get no further once going through the pieces that are done takes all of that time.

**The cause.** A new client must go through every piece that is done, to learn the next one's ID.

**What was tried.** The client asked for the status of those pieces, which needs no entry in the audit trail. That was wrong, as the independent test of the core found by reading it.
After a salvage, a range refuses the repeat of a piece whose record is in doubt, but a question still shows that record. The client would have made the next ID from a timestamp that may be wrong, and deleted the rest again.
Nodes of ef3e152a answer so too, so the change was undone. `TestRepeatOfASpanDeleteStopsAtAPieceInDoubt` guards that.

**What was kept.** A range's answer to a question now says where to go on, unless the record is in doubt. The client passes over a piece only on that word, which ef3e152a never gives.
It sends all pieces from the first that gets no such word within 250 ms, since a question waits for locks. That costs a new delete of several ranges one question.

These are seconds for `seam del-range` on 1,000 ranges, with three processes on three cores.

| | the first try | three repeats |
| --- | --- | --- |
| ef3e152a | 2.4 | 1.3, 1.3, 1.3 |
| each piece is sent, and waits for the audit trail | | 8.3, 5.9, 6.4 |
| those that are done are asked about | 8.2 | 3.3, 2.5, 2.1 |

So repeats reach about two and a half times as far. But the case of the independent test of the clients' fixes, 3,000 ranges with 2 s a try, still does not end.
To begin in the middle needs a record of how far the delete has got, which is a new kind of entry. That was not built.

**The tests** are `TestNewClientOnlyAsksAboutThePiecesThatAreDone` and `TestQuestionLetsARepeatPassOnlyAPieceThatIsNotInDoubt`. `TestRepeatsByNewClientsFinishASpanDelete` has ten times the pieces, and is expected to fail.
