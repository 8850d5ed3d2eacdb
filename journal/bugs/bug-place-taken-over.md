# A new cluster took over a lost cluster's place

**Who found it.** The independent comparison of Seam with the programs that it uses. The test of pruning found a second way.

**How it showed.** An empty cluster backed up to the place of a lost one, and a prune then deleted the only real backup. It took an S3 server that ignores conditional writes, or the removal of the file `cluster`.

**The cause.** The claim was only an attempt to create that file. Nothing compared the clusters of the manifests.

**The fix.** A claim reads the file and the oldest sound manifest, before and after it writes. Every write to S3 looks first. In a place that has two clusters already, `prune` and `verify` fail, and a restore needs `--at`. `verify` reads the file `cluster` too.

**What it costs.** One more request for each file on S3.

**The tests.** `TestAPlaceIsKnownByItsManifests`, `TestVerifyingReadsTheClaimToo` and `TestAServerThatIgnoresConditionsLosesNoFileAndNoPlace`.
