# The survivors of a range refuse recent reads after a second

This bug is open.

**Found by** [the second reader](../reviews/changed-fault-tests.md#the-showings-that-no-fix-is-possible) of [an earlier showing](bug-survivor-behind.md). Its name is `survivor-refuses-recent-reads`.

**How it shows.** A second after a range loses its majority, its other replicas refuse recent reads, though R4 allows an answer that is a minute old. After that minute they must refuse anyway.

**The cause.** A replica is recent only while its closed timestamp is within `recentAge` of the clock, and only a majority can raise that.

**An attempt that failed.** A replica that reached no majority answered for 30 s, provided that it was sure of the time. The expected failure passed. But the margin between a second and a minute is what allows for wrong clocks.
With the clocks of two machines stopped for two minutes, each bore the other out, and the survivor was still giving answers of that age 5 s after they woke. Today that ends within a second.
The attempt was taken out, since it bought half a minute of reads with answers that break R4. `TestSurvivorWhoseClocksHadStoppedAnswersNoRecentRead` holds that.

It also did nothing for the last node of three, which has nobody to tell it the time, or for an idle range, whose closed timestamp is old already.

**No safe fix is possible.** The expected failure is `TestSurvivorAnswersARecentReadAfterFiveSeconds`. It differs from the test above only in the stopped clocks, of which the nodes see nothing. So no change can pass both.
