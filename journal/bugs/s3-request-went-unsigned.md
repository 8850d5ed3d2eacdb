# A request to S3 went unsigned while the file of credentials was rewritten

**Found by** a review of 0.4, by reading. An outside test met the wrong error.

**How it showed.** S3 refused such a request, and the refusal counted as final. If a profile's `credential_process` failed, the error blamed the spelling of the file.

**The cause.** The library's chain of sources drops their errors, and falls back on no credentials.

**The fix.** There is no chain: the environment's keys are used if it has them, and otherwise the profile, whose failure is an error. In an open bucket that counts as trouble that may pass.

**What is left.** The library gives a `credential_process` no time limit.

**The test** is `TestProfileThatFailsSaysWhyAndLeavesNoRequestUnsigned`.
