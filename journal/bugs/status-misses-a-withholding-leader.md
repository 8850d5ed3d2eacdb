# Status called a range available while its leader refused every read

**Found by** an outside test of upgrades, in which a range refused reads for a minute, and then by reading each of a leader's refusals.

**The cause.** A leader refuses at once while its data is from an old release and has not been compared, or while a difference awaits its verdict. Status heard only of callers that had been kept waiting, and of disputes.

**The fix.** A leader that has withheld its data for 2 s tells of that, whether or not anybody calls.

**The tests** are `TestInheritedReplicasAnswerNothingUntilTheyMatch` and `TestAbridgedTroublesAreJudgedAsWholeOnes`.
