# `TestWrongAnswersAreCaught` failed now and then

**How it showed.** In one run of CI, and then in 1 run of 40, the benchmark counted thousands of wrong answers for a backdated write, but its report named none as backdated.

**What caused it.** The report kept the first ten wrong answers. A backdated write also makes many reads wrong, and those could fill the ten.

**How it was fixed.** The report keeps the first of each kind. The test is unchanged, and its case now passed at the first try in 40 runs of 40.

**Which test shows it.** That one, and `TestCommonComplaintHidesNoRareOne`.

**What it cost.** A report gives one example of each kind, and not up to ten.
