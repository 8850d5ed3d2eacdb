# A backup succeeded on files that its place would not serve

**How it showed.** A rule of an S3 bucket moved old objects to a class that cannot be read at once. `seam backup` added its changes to them and succeeded, and a restore then failed.
Where the rule had taken only a backup on which nothing rested, every new backup and prune failed.

**The cause.** The audit of a chain went by the listing, in which an archived object has its old size and time. And `InvalidObjectState` counted as a refusal by the whole place, which `Inspect` met at the oldest manifest.

**The fix.** A file that a working place lists and does not serve is *withheld*, and counts as lost. So changes give way to a new full backup, a restore goes round it if it can, and a prune deletes it.
If a new full backup's own files are withheld, the command fails, since another would fare no better.

| how to tell | verdict |
| --- | --- |
| Go by the listing's storage class. | Not enough. The archive tiers of Intelligent-Tiering, a revoked key and a policy show nothing there, and an object that was brought back keeps its class. A change of class only makes the audit look again. |
| Read one byte of each file. | Chosen. It asks what a restore asks, whatever the reason for a refusal. |

**The cost** is one request for each file when it is first seen, one more for each command, and one an hour while a job follows. A command on a job that has followed for a day so makes tens of thousands. Its time was not measured.

A server that answers a conditional write with 501 still cannot be used, and the error now names the header. To go on without the condition would let two writers replace each other's files in silence.

**The tests** are `TestBackupRestsOnNoArchivedFile`, `TestBackupRestsOnNoFileThatThePlaceDenies`, `TestFollowingBackupBeginsAnewOnceItsFilesAreArchived`, `TestArchivedBackupThatNothingRestsOnHoldsUpNothing`,
`TestAnAuditFindsEveryFileThatIsListedAndNotServed`, `TestAPlaceIsKnownThoughItsOldestFilesAreArchived` and `TestServerThatRefusesConditionalWritesIsNamedForIt`. The mutants are `listed-file-counts` and `command-goes-by-the-listing`.
