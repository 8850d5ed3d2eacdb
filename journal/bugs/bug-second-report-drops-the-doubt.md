# A second salvage's report called a span sound that the first had doubted

**Found by** the independent test of salvage.

**How it showed.** A cluster that was restored from a minority was salvaged again before the doubt was cleared. The third cluster had the doubt, but its report said that every acknowledged write was there.

**The cause.** The files carried the doubt along, and the report went only by this salvage's own verdicts.

**The fix.** A replica says whether it is in doubt, and since when. The report lists such a span with the worse of the two supports and the earlier of the two times, and repeats the first report's transactions.
It reads those from the report that the first range keeps. If that is gone, the support is `minority`. An upgrade's doubt lost no write, and is not listed.

Reading this code showed another fault. A span with no replica was restored with the doubt of an upgrade, which vouches for the writes that other ranges' records name. It now has a salvage's.
The fixes cost nothing.

**The test** is `TestSecondSalvageKeepsTheDoubtOfTheFirst`.
