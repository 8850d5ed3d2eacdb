# A standby lacked the audit entries of an outage

**Found by** an outside test of recovery.

**How it showed.** Eight settings were changed while a range had no majority. The opened standby's trail had none of them.

**The cause.** The manifests of an outage are written after it. The first had every entry, so the others left them out, and a round drops those that are later than its time.

**The fix.** A manifest repeats an entry until one has reached its time.

**The test.** `TestAuditEntryIsRepeatedUntilAManifestHasReachedIt`.
