# A copy from before a store joined had it declared gone

**How it showed.** A node was started on a copy of its folder from before it had joined. A second node's store was damaged, and the third node was down. Within seconds the first node's real store was declared gone,
though it alone had the last acknowledged write. Its disk was intact, but the mark is final, so putting it back could no longer have given the range its majority (P2).

**The cause.** A node [declares gone a store that it has discarded unused](bug-founding-interrupted-twice.md), if a founder had let that in. It took silence for proof: the roster had no tenure for the store, and the directory no range that named it.
But a store that replaces a damaged one keeps only its peers' addresses, and knows no range. So to the two new stores, a voter looked just like one that had only been let in.

**The fix.** The roster now only raises the question. Either every range confirms that it does without the store, as for a damaged one. Or the ranges are waiting for it, and their only voter is asked: it must hold every key,
name the store in no range, and have no doubt of its own disk (`inquiry.AwaitsInVain`). The mark goes out with the stores that hold the ranges.

**The tests.** `TestCopyFromBeforeAStoreJoinedDoesNotHaveItDeclaredGone` failed without the fix. `TestNodeDisownsAnUnusedStoreOnlyIfItWasLetInHereAndHoldsNothing` and `TestOnlyASoleVoterThatTrustsItsDiskAwaitsAStoreInVain` try each guard.
The mutants' names begin with `unused-`.

**What it cost.** If the node stays away until the ranges have other voters, and those then wait for its old store, that is left to `seam node remove --force`, like any wiped one. Nothing stored or sent changed.
