# An archival wrote clear text into a place that had just become encrypted

**Found by** an outside test of the operator's tools.

**How it showed.** The first encrypted backup to a place began while the first archival there, which had no recipient, was reading its first part. Both succeeded.

**The cause.** Only an encrypting writer left a mark, so a place had no kind until a clear writer had finished a file.

**The fix.** Every writer leaves the mark of its kind, and then looks for the other. Of two that race, at least one sees the other. That needs no conditional write.
At first the loser's mark then stopped the winner's later full backups, as a test of the fix found. A place that has both marks now goes on if its files are encrypted. Otherwise the error names the mark to delete, since clear files may also have been copied into an encrypted place.

**The test** is `TestOnlyOneKindOfWriterClaimsAPlace`.
