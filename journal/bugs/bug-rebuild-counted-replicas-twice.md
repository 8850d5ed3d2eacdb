# After a rebuild, a store went on naming its fellows' old incarnations

**How it showed.** A second reader of [the fix for replaced processes](bug-revision-from-a-replaced-process.md) asked whether revisions could stay provisional in a healthy cluster. A store that had taken part in a rebuild
still named a peer's old incarnation after that peer's reboot, until it restarted itself. The two were then never counted together, so revisions were provisional whenever the third voter was down. No answer was wrong.

**The cause.** A rebuild loads every replica, changes some, and loads them all again. The first set stayed in the store's counts. So did its holds' memory, and any logged move, which keeps a store from vouching for its mark.

**The fix.** Those counts begin again with the second load. That of sole voters does not, since the log reads it meanwhile, and too many cost only a second sync.

**The test** is `TestStoreThatTookPartInARebuildFollowsItsFellowsReboots`, which fails without the fix. The mutant is `fellows-after-a-rebuild`. It cost nothing, and nothing that is stored or sent has changed.
