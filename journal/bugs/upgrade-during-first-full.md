# A following job that lacked proof ended for good

**Found by** the independent test of [the fix that asks for proof](upgrade-rehearsal-with-own-mount.md), which had brought it in. `upgrade-place-loses-its-tail` is the same.

**How it showed.** ef3e152a stopped a job and started it again, and was upgraded during its full backup. The job failed, and no longer followed.

**The cause.** The refusal counted as one that no wait would help.

**The fix.** A following job keeps trying, and `seam status` names the file that it waits for.

**The cost.** It writes nothing until [that step](upgrade-link-moved-on.md).

**The test.** `TestUnprovenPlaceIsForkedUntilItIsAdopted`.
