# A restore to an earlier time had later settings and policies

**Found by** the independent test of backups.

**How it showed.** At T, `request.keep` was 72h. It was then set to 10s, and a backup was made. A restore to T had 10s, so a repeated payment was made twice. It also lacked a policy that was dropped after T, and had later audit entries.

**The cause.** A manifest has the system records as they are when it is written, and a restore took the last manifest's. It took that one's thresholds and doubts too. Request IDs that expired before the next backup were never copied at all.

**The fix.** Each change of the settings or policies now has a timestamp, and leaves a small record that undoes it. A restore undoes those after its time, and leaves out the later audit entries.
A backup's pin keeps request IDs until they are copied. A threshold that was read after the time refuses only dated requests, and a doubt counts if the manifest on either side has it.

| Option | Why not |
| --- | --- |
| Take the manifest before the time | It lacks what was set just before, and a full backup has none before it. |
| Replay the audit trail | Its text is cut short, and cannot be played backwards. |
| Keep each whole version | Policies take up to 16 KiB, and all the records have 256. |

An earlier release left no such records, and a cluster keeps only 12 KiB of them. If one is lacking, the restore takes an earlier manifest, and makes the changes since again from the audit trail's text.
At first it only warned that it might lack those. It still warns if the text was cut short, or if the oldest manifest already has the later change. No file then has the value of that time.

**The cost.** A change of settings or policies reads every range once, and waits up to a second more if one has no majority. Request IDs are kept for as long as a backup's pin needs them. A doubt that was cleared shortly before the time may have to be cleared again.

**The test.** `TestRestoreHasTheSettingsAndPoliciesOfItsTime`, `TestImageHasNoLaterSettings`, `TestImageHasNoLaterThresholdAndLosesNoDoubt` and `TestRequestIDsOutlastTheirTimeUntilABackupHasThem`.
