# Slow watchers kept every turn at a large revision

**Found by** the independent test of the last fixes.

**How it showed.** Four watchers read a large revision at 160 KiB a second. A healthy watcher of another prefix got nothing of its own, and ended as compacted.

**The cause.** A stream lost [its turn](bug-crowd-at-a-large-revision.md) only if it read nothing. The turns bound the node's memory.

**What was tried.** A stream also lost its turn after each quarter of `history.keep`, if a later revision waited. The independent test of the clients then ran eight steady watchers that each needed 18 s, with a `history.keep` of 40 s.
The oldest four were ousted half done and ended as compacted, in 2 runs of 2, where all eight had been served before. A healthy watcher also still waited behind slow ones of its own revision. So that was undone.

**The fix** is in `etcdapi/watchturn.go`. A stream whose last part took a quarter of a second is slow. If others wait, it gives its turn up between two parts, keeps nothing, and later reads on from the next event's operation and key.
So a quick one waits for one slow part, and not for a revision. Slow ones also need one of as many *seats* as there are turns, and keep that to the end. So they still end one after another, which the first attempt had lost.

**The cost.** A slow stream opens a feed for each part while others wait. Each newcomer takes a turn for at least one part.

**The tests** are the two that were expected to fail, unchanged, and `TestSlowReadersEndOneAfterAnother` and `TestReadersThatGiveWayGetEachEventOnceInOrder`. The case of eight steady watchers was not run again on real processes.
