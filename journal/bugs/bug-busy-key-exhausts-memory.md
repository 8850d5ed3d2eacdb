# The backup of a busy key to S3 exhausted the memory of three nodes

**Who found it.** The independent test of backups.

**How it showed.** After 560 MiB of writes to one key, a backup took each node to 1,720 MiB, with `node.memory=512MiB`.

**The cause.** A file ends only between keys, and was held whole for S3. A node that had no file after some seconds was taken for stuck, so two more did the same work.

**The fix.** A file of over 28 MiB goes in parts, and a process holds at most three large uploads for each place. The owner asks how a copy is getting on, and turns to another node only if it stands still.

**What it costs.** A killed node may leave an unfinished upload in the bucket.

**The tests.** `TestALargeFileIsNeverHeldWhole`, `TestFewLargeUploadsAreHeldAtOnce` and `TestACopyThatGetsOnIsNeitherDoubledNorEnded`.

`TestBackupOfABusyKeyToS3StaysWithinMemory` plays it on real nodes.
