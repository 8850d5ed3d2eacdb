# Keys were cleared on old news of their other voters

## How it showed

Both cases are [F23](f23-last-copy-of-a-right-half.md)'s: C has missed a split, and the left half's snapshot would clear the right half's keys too.

- The right half's other two voters died while that snapshot was on its way. C saved no remnant, and the recovery started the span empty.
- The only other voter that answered had a bad page in those very keys. C saved no remnant.

By reading, a folder that had been set aside could likewise be deleted on the word of ranges one of whose three stores was known to be damaged.

## The cause

C inferred that another copy existed, from heartbeats, incarnations and who seemed to lead. All of that is up to 0.8 s old, and says nothing of the voter's data.

## The fix

The inference is gone, and C asks. Another voter answers for a span only if it holds all of it, in replicas of a higher generation that are not halted, diverged or disputed, and its store is
neither damaged nor stalled. An answer counts only if the question was put after the clearing became due: for a snapshot, after its last byte was staged. With no such answer in a second, C saves a remnant, as before.

What was kept is no longer deleted while one of a range's stores is draining, as a damaged one is, or its leader has diverged.

To save a remnant every time was considered again. On a nearly full disk it would keep a voter that has missed a split from ever catching up, though the other two are well.

## The tests

`TestVotersThatHaveJustDiedDoNotStandInForARemnant`, `TestDamagedVoterDoesNotStandInForARemnant` and `TestDamagedStoreIsNoReasonToDeleteWhatWasKept` fail without the fix. The earlier tests of remnants are unchanged.

## What it cost, and what is left

`Batch` has two new fields. A snapshot that clears keys beyond itself waits for two more round trips, or for a little over a second if nobody answers.

The voters can still be lost after they have answered, and a page can be bad that nobody has read yet. Either is a range that had two copies when the third was given up, and then lost both.

## A second reader

Scripts had a replica miss a split, and then be collected or get a snapshot, with the other voters dead, one of them wiped, the left half merged away, the answers dropped, or all questions dropped for five minutes.
Each ended with the keys cleared or saved. It waits only while its disk is full and nobody answers, and goes on when either ends. No bug was found.

An answer to a replica that is to be collected never expires. So if one part of its keys is answered for long after another, and its disk is full meanwhile, the first answer is old. That was seen only by reading.
The mutants that were rewritten break the same rules in the new code.
