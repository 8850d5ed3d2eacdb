# A new leader forgot that two digests had differed

## How it showed

A was wrong and led. Its digest differed from C's, and B was down. A restarted within the 10 s for which it waits for the third digest. The range then served the wrong value for as long as B was away.

## The cause

Until [the dispute](bug-difference-without-a-verdict.md) was logged, the difference was only in the leader's memory. A change to the range that was under way as the digests came also spoilt the verdict.

## The fix

The leader logs the two voters as soon as they differ, and again if a change came first. That alone refuses no request, but it rules out splits and merges, and any leader that finds it checks the voters at once.
Three digests give the usual verdict. Two that agree independently outvote an absent voter that was seen to differ. Anything less opens the dispute.
The right half of a split inherits a check that is due.

## Tests

`TestDifferenceOutlastsTheLeaderThatSawIt` and `TestTwoThatAgreeOutvoteAnAbsentVoterThatDifferedFromOne` fail without the fix. The mutants are `difference-is-logged` and `two-outvote-the-absent`.

## What it cost

One more entry for a range whose replicas differ. `RangeState` and `Change` have the new field `differing`. A leader that dies before that entry commits is like one that died before the digests came.

## A second reader

The fix was read, and nothing was found. Its changed test now drops the absent voter's later digests, which is stricter: only the verdict of two can repair it.
