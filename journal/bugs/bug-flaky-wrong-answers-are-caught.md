# `TestWrongAnswersAreCaught` failed now and then

**How it showed.** In one run of CI, and then in 1 run of 40, the benchmark counted thousands of wrong answers for a backdated write, but its report named none as backdated.

**What caused it.** The report kept the first ten wrong answers. A backdated write also makes many reads wrong, and those could fill the ten.

**How it was fixed.** The report keeps the first of each kind. The test is unchanged, and its case now passed at the first try in 40 runs of 40.

**Which test shows it.** That one, and `TestCommonComplaintHidesNoRareOne`.

**What it cost.** A report gives one example of each kind, and not up to ten.

## A second reader

This was read, and not run. `TestWrongAnswersAreCaught` is unchanged and as strict as before, and every wrong answer is still counted.

A rare kind can still be hidden, in two ways. A report keeps ten kinds at most. And a message that quotes a key or a value, such as "the value ... was never written to this key", loses only its digits, so it can count as several kinds.
The same list keeps failed requests, so two that differ only in a number, such as a node's address, now give one example.
