# A hold was spared for disks that had long been quick again

This came with [the fix for slow syncs](bug-repeats-began-anew.md), and a review found it. It cost time and no data.

## How it showed

A range's disks hung for 3 s while it had a hold. A minute later another caller went silent, and its hold stayed for a second, where 150 to 350 ms were due.

## The cause

A leader leaves a hold alone for three syncs of its majority, and measures those only when it meets a hold that is 150 ms old. A sweep that came earlier went by the last measure, however old,
and set the replica's one alarm by it. In a quiet range nothing then measured again for up to 9 s.

## The fix

While that measure is longer than the usual patience, a leader with holds sweeps them every 150 ms. `TestHoldIsNotSparedForDisksThatAreQuickAgain` shows it. It cost nothing else.
