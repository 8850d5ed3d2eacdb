# A backup of request IDs never ended

**Who found it.** The independent test of backups.

**How it showed.** With 51 MiB of request IDs in a range and a low `backup.rate`, a backup saved nothing, was ended after five minutes, and began again.

**The cause.** A file could end only where a page ended between keys, and a page that ends before a record is within its key. Large values with request IDs have the same effect. Only finished files counted as progress.

**The fix.** Once a file has enough, the next page is cut after the key that it has reached. Reading counts as progress, also for the pin.

**What it costs.** Part of one page is read twice for each file.

**The tests.** `TestAFileEndsThoughEveryPageEndsWithinAKey` and `TestACopyThatGetsOnIsNeitherDoubledNorEnded`.
