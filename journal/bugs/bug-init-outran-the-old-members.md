# `seam init` outran the members that were looking for its nodes

**How it showed.** `TestWipedSeedsRejoinThoughInitIsRun` failed in 2 of 24 runs on a starved host. Both seeds were wiped, the other members ran throughout, and `seam init` founded a second, empty cluster (P50).
Nothing said so afterwards. The two clusters greeted each other five times a second in silence, and an old member that restarted was told that its folder was the wrong one.

**The causes.**

- The second that a new node gives its old peers was measured by the clock, so it passed while the process was starved or paused.
- A member greets a neighbor whose connection has failed, but gave that up after 400 ms. On a slow host or link no such greeting ever ended, and the next chance came seconds later, from the failure detector.
- A member looked for nobody while it exchanged state with some node, which can take six seconds if that one has just died.

**The fix.** The wait is twenty rounds, each of a short sleep and a call to the node's own port. A pause uses up one round, and on a busy host each is as slow as a peer's call. A founder waits for its seeds to finish theirs.
A greeting to a lost neighbor runs to its end, and a member that has company goes on looking during an exchange.
When a `--join` list leads from one cluster to another, both log an error and show it in `seam status`, and the refusal of a folder says to keep it.

**The tests.** `TestTimeInWhichANodeCouldNotAnswerGivesItsOldPeersNoNotice` and `TestWipedNeighborIsFoundThoughItIsSlowToAnswer` fail without the fix. `TestClusterOnWipedSeedsAndTheOldOneBothTellOfEachOtherAndKeepTheirData` plays the meeting.
The mutant is `notice-is-not-eaten`. The test that showed the bug is unchanged. With its process stopped for up to 1.2 s after every few milliseconds, it failed in 9 of 48 runs before the fix, and in none of 96 after it.

**The cost.** A node with an empty folder makes up to twenty calls to itself, and `init` takes that much longer on a busy host. `Welcome`, `Usage` and `NodeStatus` each have one more field.

**What is left.** Members that are stopped, cut off, or much slower than the wiped nodes still do not call in time, and that [cannot be decided](f20-init-on-a-wiped-node.md).
Stopping the younger cluster when the two meet was considered. But a cluster that was wiped and founded anew on purpose looks the same, and one forgotten node of the old one could then stop it at any time.

## A second reader

With certificates, `init` was run six seconds before one of its `--join` nodes started, and at once on 27 nodes that shared three cores. It succeeded both times, the second in 3 s. A node behind a proxy calls its own port and not the proxy, and was not held up.
The alarm was only read: it stops nothing, and needs two meetings five seconds apart. Nothing was found, and no existing test was changed.
