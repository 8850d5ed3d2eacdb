# An S3 place that hung stalled the backups to another

**Who found it.** The independent test of the fixes to backups.

**How it showed.** With the uploads to one place hanging, a backup to another had not ended after two minutes.

**The cause.** [The three slots for large uploads](bug-busy-key-exhausts-memory.md) were shared by all places.

**The fix.** Each place has its own.

**What it costs.** A node may hold 84 MiB for each S3 place that it writes to at once.

**The tests.** `TestFewLargeUploadsAreHeldAtOnce`.
