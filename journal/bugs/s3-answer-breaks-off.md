# An answer of S3 that broke off was not asked for again

**Found by** the independent test of the fixes to backups.

**How it showed.** `seam backup` failed with "reading cluster from S3: unexpected EOF", in the one run that had two SeaweedFS servers at once.

**The cause.** S3's client repeats a request only if it fails before the body. A read or a listing that broke off later was reported at once, as trouble that may pass. That failed `list`, `verify` and `prune`.
`seam backup` repeats such a call until its timeout, so that server must have gone on failing. The two had the same port numbers in different network namespaces, and probably shared their sockets in `/tmp`. Seam's own test gives its server random ports.

**The fix.** The transport reads each answer whole, so the client repeats one that breaks off like any other.

**The cost.** None: a read was held in a buffer before too.

**The test.** `TestAnswerThatBreaksOffIsAskedForAgain`.
