# A copied spare got a fork through its vetting

**How it showed.** A review of the fix for [a node that was off during a restore](f31-restored-disk-never-rejoins.md#a-node-that-was-off-meanwhile) found that the vetting passed two sides which it had kept out before (P51). A node that joins either serves its data.

- Backups had gone on together, and removed a store. The only one that the node knew to be a copy was a spare.
- A copied voter had been recovered, on an operator's word to a copied spare. The stores that the word named were gone in the real cluster too.

**The cause.** A spare has no range to record it, so its copy always counts as taken in. The vetting looked for a needed word only in the records of the copies that it knew. And it excused an operator's word to such a spare, whatever the other copies were.

**The fix.** Copies cannot commit without some quorum that needs an unrecorded disk, and [its note outlasts the leader](bug-trust-dies-with-its-leader.md). So a side is excused only if it brings no such note that is new to the node, about any store. An operator's word is excused only on such a side.

**The tests** are three cases of `TestVet`. The mutants are `needed-copy-is-no-restore` and `spare-excuses-no-recovery`.

**What it cost.** A node that was away during restores, removals and also a power cut keeps its peers out, as it did before that fix.
