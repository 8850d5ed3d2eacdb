# A waiting drill took the place that the real cluster had adopted

**Found by** the independent test of the operator's tools. [An earlier fix](upgrade-during-first-full.md) had brought it in.

**How it showed.** A drill's following job and the real cluster were both refused a place of ef3e152a's. The operator created the `adopt-` file for the real one. The drill wrote there within seconds, and a restore gave its old state with no warning.

**The cause.** A following job kept trying, and the file is the same for every copy.

**The fix.** The refusal ends any job, as every other fork does. Only a command to the real cluster starts one again.

**The cost.** That undoes the earlier fix. After creating the file, the operator must run `seam backup --follow` again.

**The test.** `TestUnprovenPlaceIsForkedUntilItIsAdopted`.
