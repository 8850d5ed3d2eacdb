# A following job that lacked proof ended for good

**Found by** the independent test of [the fix that asks for proof](upgrade-rehearsal-with-own-mount.md), which had brought it in. `upgrade-place-loses-its-tail` is the same.

**How it showed.** ef3e152a stopped a job and started it again, and was upgraded during its full backup. The job failed, and no longer followed.

**The cause.** The refusal counted as one that no wait would help.

**A fix was undone.** A following job kept trying until the operator's file was there. That [let a drill take the place](adopt-lets-drill-in.md), which is worse. So this is part of [`upgrade-link-moved-on`](upgrade-link-moved-on.md).
