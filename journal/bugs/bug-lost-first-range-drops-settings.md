# A salvage without the first range dropped the settings and policies in silence

**Found by** the independent test of salvage, by reading, and shown by that of the operator's tools.

**How it showed.** All disks of the first range were lost. The restored cluster had the default `request.keep` in place of 72 hours, so request IDs were forgotten early, and no policy. No report said so.

**The cause.** The salvage took those records only from the first range, although every store keeps a copy.

**The fix.** Without that range it takes the copy that most survivors have, and the report says so. It cost nothing. The audit trail is still lost with the range.

**The test** is `TestSettingsOutliveTheFirstRange`.
