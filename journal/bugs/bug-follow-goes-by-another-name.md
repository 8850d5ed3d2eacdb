# A following backup went with a link that an earlier backup had used

**Who found it.** The independent test of the fixes to backups.

**How it showed.** One backup went through a link. A following one was then asked for by the real path, and stopped when the link was pointed elsewhere.

**The cause.** [One job for each place](bug-prune-cuts-another-spellings-chain.md) kept the oldest spelling.

**The fix.** A job takes the name of the command that wakes it, or asks it to follow. Its pin moves with it in the same change.

**What it costs.** A command that still waits under the old name reports that its backup was ended.

**The tests.** `TestAPlaceHasOneJobUnderAllItsNames`.
