# Adds behind a lost home's lock stopped the transactions on other keys

**Found by** [the attack on add locks](../reviews/attack-on-add-locks.md), before any release had them.

**How it showed.** A session's home was away, and others went on adding to the keys on which it had add locks. After about 115,000 adds, the range refused every transaction, on any key, until the home was back.

**The cause.** A range may defer about 9.5 MB of adds, and those count towards the memory of locks. A small node gives a range 8 MB of that. On a node of any size, enough such ranges use up the store's share, and every range that it leads then refuses.

**The fix.** Once locks have half of either share, a range with deferred adds and an overdue lock lets no add lock join another. The keys of the lost session then wait, as they would behind exclusive locks. The range's other keys go to one coordinator at a time.

**The test.** `TestAddsBehindAStrandedLockLeaveRoomForOtherKeys`.
