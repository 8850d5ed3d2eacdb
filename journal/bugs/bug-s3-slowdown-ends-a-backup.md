# Eight seconds of trouble with S3 ended a backup

**Who found it.** The independent comparison of Seam with the programs that it uses.

**How it showed.** S3 answered `SlowDown` during the first backup of a following job, which then failed for good.

**The cause.** A busy server and a broken connection were classed with a wrong bucket.

**The fix.** They are marked as passing. A following job outwaits them, and any other waits for five minutes. A restore tries again too, and no longer keeps a failed search for its manifests.

**What it costs.** A single backup to an S3 server that has gone for good fails after five minutes, and says meanwhile why it waits.

**The tests.** `TestS3sTroubleIsToldFromItsRefusals` and `TestBackupOutlastsS3ThatIsBusy`.
