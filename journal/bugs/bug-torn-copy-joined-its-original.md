# A copy of a folder that could not open joined the real cluster

**Found by** the independent test of the operator's tools.

**How it showed.** A running node's folder was copied with `cp -a` for a drill, and lacked a table. Started elsewhere, it set its store aside and joined the real cluster as a new node. It took replicas, and a delete through it removed a real key.

**The cause.** A copy looks for its original once its store is open. A store that cannot open only asked whether the ranges could do without it, as they always can beside its original.

**The fix.** Before it sets such a store aside, the node asks for that store at the folder's last address, and where its peers know it to be. If it answers, the node exits as any other copy does.

**What it cost.** Replacing a broken store takes up to three more calls. As for a sound copy, an original that is stopped or cut off is not found. A broken original whose copy has taken its place exits too.

**The test** is `TestCopyThatCannotOpenDoesNotJoinItsOriginal`.

**Changed tests.** Three had a damaged copy join, to show that it then spares its original or is not released: `TestDamagedCopyThatNobodyAnswersSparesTheOriginal`, `TestDamagedCopyAtItsOldAddressSparesTheOriginal` and
`TestStoreThatWasOustedAndThenDamagedIsNotReleased`. They now set the store aside as if the original had not been found, and keep their demands. The last two first demand the refusal.
