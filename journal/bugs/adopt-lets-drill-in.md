# A waiting drill took the place that the real cluster had adopted

**Found by** the independent test of the operator's tools. [An earlier fix](upgrade-during-first-full.md) had brought it in.

**How it showed.** A drill's following job and the real cluster were both refused a place of ef3e152a's. The operator created the `adopt-` file for the real one. The drill wrote there within seconds, and a restore gave its old state with no warning.

**The cause.** A following job kept trying, and the file is the same for every copy.

**The fix.** The refusal ends any job, as every other fork does. Only a command to the real cluster starts one again.

**The cost.** That undoes the earlier fix. After creating the file, the operator must run `seam backup --follow` again.

**The test.** `TestUnprovenPlaceIsForkedUntilItIsAdopted`.

## An adoption hid a rehearsal that had already written

The same test then tried the upgrade's new step, which names the present in the file. A rehearsal of the new program had backed up to the place unnoticed.
The real cluster proved that and failed, but its fork was moved up to the adopted time, so a restore gave the rehearsal's state.

The adopted time now goes back to before the signed manifests that it ends with. That costs a listing and a read in a place that has the file. The test is `TestAdoptionHidesNoCopyThatSignedItsBackups`.
