# Following backups kept pins from expiring, and history from being collected

**Found by** a review of the design, and the independent test of what expires.

**How it showed.** With six following backups, a pin of one second was still there after 70 s. History grew from 23 to 82 MiB in a minute, where `history.keep` allowed about 15.

**The cause.** Only a node's poll ends pins and raises the horizon. Its update expected the record of pins as the previous poll had it, a second earlier, and nobody looked at the outcome.
Each following job rewrites that record every few seconds, so a few of them made every such update fail. The poll had also forgotten by then that a leader wanted the horizon raised.

**The fix.** A poll sends upkeep that is still due again at once, by the copy that has just come. The wish for a higher horizon stands until the horizon has risen.
Every other change goes through one loop, `settle`, which also tells an update that was too large from one that was overtaken. That used to loop for good.

**The cost.** A poll that loses the race asks again, for up to two seconds.

**The test.** `TestPinExpiresThoughOthersKeepMoving` and `TestChangeThatFindsNoRoomIsRefused`.

`TestSixFollowingBackupsLetPinsAndHistoryExpire` plays it on real nodes.
