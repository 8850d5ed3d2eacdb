# `archive cat` gave an undone value, another ledger's keys, or nothing

**Found by** an outside test of the operator's tools.

| how it showed | the cause | the fix |
| --- | --- | --- |
| A wrong value was archived, a restore undid it, and the right one was archived. An import of the archive gave the wrong one. | A key's lines were ordered by their versions' times, and a restore brings back older ones. | They are ordered by the times of the runs that saved them. |
| Two ledgers archived one prefix to one place, and each got both ledgers' keys back. | Nothing said whose a file was, though its name has the cluster. | `cat` names the clusters if there are several, and `--cluster` chooses. |
| `cat` of the folder above one called `archive` printed nothing, and succeeded. | Any name that began like the mark passed for it. | It needs the mark as a file, or some part. |
| By reading, a copy of the place that was cut short printed less, and succeeded. | A part and its receipt are neighbors by name, and were lost together. | Each part has a second receipt, which sorts before all parts. The first stays, for the command of 0.4. |
| `backup verify` said that nothing was damaged, in a place whose archive it had not read. | It knows only backups. | It says so, and names `archive cat`. It does not read them, since an archive may well be in cold storage. |

Several clusters are no error, since every restore and failover makes a new one, whose archive goes on from the old one's. The files do not say which cluster was restored from which.

**The tests** are `TestArchiveOfTwoClustersGivesWhatWasSavedLast` and `TestCopyThatIsCutShortDoesNotPassForTheArchive`.
