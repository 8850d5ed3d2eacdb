# A node that woke from a pause called its ranges unavailable

**Found by** an outside soak test, and seen in the main job's own runs before that.

**How it showed.** At the instant when it woke, a paused node logged "some ranges are unavailable", since "the leader keeps callers waiting". No request failed.

**The cause.** On waking it still took itself for the leader, and its old callers' time had run out. Each counted as a refusal, which status reports with no grace.

**The fix.** A store counts no refusal, and does not look for troubles, from the start of a pause until 200 ms after it. A store that pauses again within 2 s is not excused.

**The test** is `TestLeaderThatWakesDoesNotCallItsRangeUnavailable`.
