# A full audit trail made a restore impossible

**How it showed.** A tester split a range at 3,000 keys, and salvaged the cluster. `seam restore` closed the new one, and failed: "the records under audit/range/ are unreadable or too large".
The old cluster had ended, so every further salvage would have had the same trail.

**The cause.** The import refused a trail that was over its room. But a write spares its own entries from the trim, and a node writes up to 32 KiB of them to a trail of 16 KiB.

**The fix.** The import keeps the newest entries that fit. To keep trails within their room instead would have left such files unusable.

**The test.** `TestTrailsThatAreOverTheirRoomAreImported` was seen to fail without the fix.
