# Credentials for S3 that could not be used were called absent

**Who found it.** The independent test of files as people save them.

**How it showed.** With a file of credentials in capitals or in UTF-16, the error advised setting the variable that was set.

**The cause.** There was one message for every failure.

**The fix.** The message names the file and what it must hold. That includes `~/.aws/credentials`, which the first fix had left out.

**What it costs.** Nothing.

**The tests.** `TestCredentialsThatCannotBeUsedAreNotCalledAbsent`.
