# A salvage of old disks did not report a loss

This bug is open. No fix was tried, and it has no expected failure.

**Found by** [the twenty-first check of the promises](../runs/promise-checks.md), on 16e2d805, with about seven runnable threads for each core.

**How it showed.** `seam-chaos scenario salvage-old-disks` failed with seed 531894527. Four acknowledged payments each lacked their receipt under `k/18/`, and the report did not say so. It called 11 spans sound and 28 doubtful.
The scenario had passed in the twentieth check.

**The cause** is not known.

The independent test of the operator's tools saw something like it in 1 of 25 salvages of old images. There all four survivors were old copies that had started together after a reboot, which the manual lists as undetectable.
