# A missing `--log-dir` was made on the wrong disk

**Who found it.** The independent test of replication and membership, on real processes.

**How it showed.** A node with an empty data folder, whose log disk was not mounted, made the folder and served. Mounting the disk later would have hidden its log.

**The cause.** A new log was made with all its parents.

**The fix.** The node refuses to start unless `--log-dir` exists. The manual says to make it inside the mount point, since an empty mount point looks like any folder.

**The test.** `TestNewNodeRefusesALogDirThatIsMissing`.

**The cost.** A script that left it to the node to make that folder must now make it.
