# A salvage took a settled split for a deposed leader's

**How it showed.** By reading. A and C commit a payment's Commit and then a split, and C does not hear that they are committed. B takes the left half's snapshot, and helps to settle the split.
A's disk dies before B has the right half, and C reboots. The right half is now only in C's tail. The salvage called it a minority's, so it kept the home's leg and dropped the payment's holds.
That was reported, but one dead disk and a reboot must divide nothing.

**The cause.** The plan looked for the tail's split among the elected left half's open ones, and compared the whole records. Settling sets a flag in that record.

**The fix.** It compares the positions of the entries.

**The test.** `TestRebootDividesNoPaymentWhoseHomeIsInASettledSplit` paid one key of two before the fix. The mutant is `settled-split`.
