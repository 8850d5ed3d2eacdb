# An archived manifest hid a fork

**Who found it.** A review, by reading.

**How it showed.** The real cluster wrote backups after a drill's copy had been taken, and S3 moved them to an archive class. The drill then backed up to that place. It succeeded and recorded no fork, so a restore gave the drill's data.

**The cause.** `originOf` took every manifest that `Lost` covers for nobody's. That is right only for one that has been deleted.

**The fix.** A manifest that is archived or damaged is judged by its name. It is the cluster's if a job or an author names its time, or a later manifest's. Otherwise the round records a fork, and fails.

**The test.** `TestArchivedManifestIsJudgedByItsName`.
