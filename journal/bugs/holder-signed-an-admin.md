# A reader signed itself an admin's certificate

**Found by** an independent test of the fixes to rights. By reading, it was in release 0.4 too.

**How it showed.** An operator's `openssl req -x509` lacked `basicConstraints=CA:FALSE`, so the reader's certificate said that it may sign. Its holder signed one with `OU=admin`, and changed a setting.

**The cause.** Any certificate that may sign counted as an intermediate authority.

**The fix.** One that has a role or a prefix is a holder's, and a chain through it is refused with that cause. It still serves its own holder.

**What it cost.** An intermediate authority whose organizational unit is exactly a role's name must be issued again.

**The test** is `TestHolderCannotSignForMoreRights`, and the mutant is `holder-signs-nothing`.
