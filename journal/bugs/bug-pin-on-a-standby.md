# A standby granted a pin that could never be read

**Found by** an outside trial of a ledger.

**How it showed.** `seam pin create` succeeded on a standby. After the opening the pin was listed, and a read at it was too old.

**The cause.** A closed range answers the read by which a pin is checked, and history begins only at the opening.

**The fix.** A cluster that is being loaded refuses a pin, and a restore ends those from before it.

**The test.** `TestWhatAnOperatorSetsOrEndsOnAStandbyPrevails` and `TestRestoreEndsEarlierPinsAndMayStopTheOldCluster`.

**What the fix broke.** An outside test of it found that with TLS only the first range's leader granted a pin, since a node's certificate could not ask a range for its phase. It now may (`TestStandbyWithTLSIsComparedAndThenGrantsPinsAtEveryNode`).
