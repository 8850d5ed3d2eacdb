# A restore took one node's old view of the place

**Found by** an outside test of the fixes to backups and standbys.

**How it showed.** The first of three new nodes saw an old copy of the place. The restore gave that older state, with no warning.

**The cause.** One node chose the latest time, and the others were asked only whether they had it.

**The fix.** Each also says how far it sees. If one sees further, it chooses the time, and a node that lacks that fails the restore.
The same test found that an opening gave no warning of data whose manifest of 0.4 was lost, and now it does. Nor can one node's old copy hide a loss from it.

**The test.** `TestRestoreTakesTheLatestTimeThatAnyNodeSees` and `TestSurveyOfAPlaceWarnsOfDataWithNoManifest`.
