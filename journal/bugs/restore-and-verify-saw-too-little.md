# A restore and `verify` did not say what they had not seen

**Found by** an outside test of recovery. The manual and the journal already admitted the first two.

| how it showed | the cause | the fix | the test |
| --- | --- | --- | --- |
| The newest manifest was lost. A restore gave an older state, and `verify` passed. | Nothing recorded that a manifest had been written. | [Its receipt](../decisions/one-history-by-names.md) does. A restore refuses and names the time that works, and `verify` and a prune fail. In a place of 0.4, later data without a manifest is a warning. | `TestLossOfTheNewestManifestShows`, `TestLossOfAnyManifestShows` |
| The restore of a prefix took an older time than the place's latest, and named none. | It stopped in silence at a hole, or at a partial manifest that was missing. | It prints its time. It warns if other ranges have later writes, as a whole restore does too. It refuses if a partial manifest is lost. | `TestBackupGoesOnBesideALostRange`, `TestVerifyReadsPartialManifests` |
| `verify` passed a place whose partial backups were damaged. | It walked only the whole manifests. | It checks the partial ones after those, and that none is missing. | `TestVerifyReadsPartialManifests` |

At first `verify` passed over lost manifests before the oldest that was left, since a prune of 0.4 leaves receipts. A test of the fix found that. They now count if their data is there (`TestOldestManifestIsLostIfItsDataIsLeft`).

The receipts' names sort before the manifests'. So a copy that goes by name and is cut short has the receipts of what it lacks, and a copy of a growing place has no receipt too many.
