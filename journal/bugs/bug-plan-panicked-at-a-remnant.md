# The plan of a recovery panicked at a span that only a remnant held

**How it showed.** A tester who attacked [the rebuilding of stranded ranges](bug-word-revived-a-split-range.md) found it on real processes. `seam init --force` and `seam range recover` both panicked, every time, and the ranges stayed down (P49).

**The cause.** The plan compares a survivor with the newest descriptor of its keys. A replica is always one, but a remnant is not, and a restart of every store had emptied the directory. So there was none.

**The fix.** No descriptor counts as generation zero.

**The test** is `TestSpanThatOnlyARemnantHoldsIsRebuiltFromIt`, which panics without the fix. The fix costs nothing.
