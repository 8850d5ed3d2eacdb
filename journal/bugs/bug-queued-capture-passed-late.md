# A capture that waited through an outage passed its deadline

**Found by** an outside test of [the fix for a time that stood still](time-lost-between-two-clocks.md).

**How it showed.** One of three machines was down, and another, whose clock was an hour behind, was away for 20 s. Captures that were sent during that time, 10 s after their hold had expired, committed once it was back.

**The cause.** The doubt about the time was tested as a transaction arrived, by a reading from before the outage. The transaction then waited for its locks, and was dated by the time that had stood still.

**The fix.** The coordinator tests it as it chooses the timestamp. A node that is not sure of the time judges no deadline that its timestamp has not passed. A repeat is answered from its record before that test.

**The cost.** A transaction with a deadline is sent again if its coordinator has heard no other machine's clock for a second.

**The test.** `TestDeadlineIsNotJudgedByATimeThatIsInDoubt`.
