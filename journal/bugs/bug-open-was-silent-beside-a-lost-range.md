# `seam open` was silent beside a lost range

**Found by** an outside test of recovery.

**How it showed.** The old cluster had lost a range, and went on serving and backing up the others. The opening gave no warning, though the place had over 200 later writes.

**The cause.** It looked only at whole manifests.

**The fix.** Its survey of the place counts partial ones too, and the warning says how to fetch those writes.

**The test.** `TestSurveyOfAPlaceCountsPartialManifests`.
