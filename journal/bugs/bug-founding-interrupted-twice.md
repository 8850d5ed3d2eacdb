# Power cuts during `seam init` left a cluster that never served

**How it showed.** The power was cut before each step of a founding, on disks that keep only what was synced, and then again before each step of the restart. No cluster had held data, except perhaps in the third case.

1. After two cuts, and after three once that was mended, the nodes formed a cluster with no range. A founder with no other node refused to start.
2. After one cut between the last write of `CLUSTER` and the first of `PEERS`, the founder waited for `seam init --force`.
3. After one cut just as the first other node was let in, the founder waited for ever for a store that no longer existed. A lone node that had served for years could meet this as it got its first peer.
4. The whole data folder could vanish, if the node had just made it.

**The causes.** A founder that has let nobody in begins a new history at each reboot, which the folder records before the store does. `PEERS` is what shows it to be such a founder, and that was written last. Without it
the store looked like one of another history, and was set aside (1), or the folder looked like one that had lost its peers (2).
A founder records the first store that it lets in before it sends the key, and a reboot discards a store that has yet to record its cluster (3). And nothing synced the folders above the data folder (4), though ext4 and XFS hide that.

**The fixes.** The founder lists itself in `PEERS` before it binds its store (`membership/files.go`). That replaced the first fix, an exception in the store's check of its history, which covered only one reboot.

A node lists each store that it discards in `DAMAGED`, and once it has joined declares one gone if the founder knows of it (`membership/disown.go`). The folder may be a machine image whose original did join.
So the store must have been let in at this very address and have no tenure in the roster, and [the ranges must do without it](bug-unused-store-had-joined.md). That is wrong only if the founder is put back to the moment of letting it in, and the other machine to before it joined, which leaves the very disks of the power cut.

A node syncs the folders above its own before it makes a store.

**The tests** are in `internal/node/founding_test.go`, and each failed without its fix. `TestFounderEndsWithItsRangeWhereverItsPowerIsCutThreeTimes` tries every sequence of steps.
`TestThreeNodesEndWholeWhicheverFileAPowerCutComesBefore` is a system test. It was also run once with a cut before every sync, and three shapes of `--join` lists: all 294 clusters became whole, unaided or by a plain repeat of `init`.

**What it cost.** One more file is written in a founding, and one at each reboot of a node that has joined nothing. A founder now records the address of the first store that it lets in. No format changed.

**What is left.** If the node that was being let in returns at another address, or with another disk, its old store is left to `seam node remove --force`, like any wiped one. `seam status` names it.

## A second reader

Old copies were put in the place of the disks that a power cut leaves. That found two bugs, and both are fixed: [a store that had joined was declared gone](bug-unused-store-had-joined.md), which this fix had caused,
and [a copy from during the founding served an empty range](bug-founded-again.md#a-copy-of-the-whole-folder), which was older. The reproducers of F18 and of F20 to F32 passed on the fixes above. No existing test was changed.
