# A crowd of watches hung at a large revision

**Found by** the independent test of [the fix that brought it in](bug-watch-falsely-compacted.md).

**How it showed.** 40 programs watched a prefix at a node of 512 MiB, and its 200,000 keys were deleted. None got the revision, or an error.

**The cause.** Every watch took its room at once, which left none for the feeds that they needed. All gave up together, resumed, and did the same again.

**The fix.** They wait in line, and together take a quarter of the clients' memory at most. A stream that reads no part for 10 s while others wait is ended, and resumes.

**The cost.** A stream's other watches wait while it is in line.

**The test** is `TestCrowdAtALargeRevisionTakesTurns`.
