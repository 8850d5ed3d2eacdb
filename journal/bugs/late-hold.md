# A hold that reached S3 late outlasted its restore

**Found by** the independent test of [the fix for slow mounts](hold-after-its-release.md).

**How it showed.** A hold's write was 15 s late. Its file stayed after the restore, and would have kept files from a prune for a day.

**The cause.** The write was canceled, and the file deleted at once, before it had landed.

**The fix.** The node waits for the write's answer before it deletes the file. If none ever comes, the hold still lapses in a day.

**The cost.** None.

**The test.** `TestHoldThatIsGivenUpIsDeletedOnlyOnceItHasLanded`.
