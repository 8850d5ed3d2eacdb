# An ousted original in a wide quorum

**How it showed.** A copy took B's place and committed a write with A. C had logged the copy's incarnation, but had not had the news. A was then restored, and A, C and the original B elected a leader without the write (P2, P51).

**The cause.** A wide quorum counted a word from any incarnation. It allows for one store that has forgotten, and here were two.

**The fix.** A tenure names the incarnations that it follows. If it does not name one that the range has applied or logged, its holder is a rival of that one, and its word does not count (`raftgroup/count.go`, `Protocol.Descent`).
A restored disk is no rival, since it must learn the last incarnation before it is admitted. Keeping a list of ended incarnations in the log was considered. But a leader may record them in any order, so an honest store could have been ended by mistake.

The simulator found a flaw in the first version, in 2 seeds of 600. A restored disk's tenure came through a node that had missed the recorded one, and outranked that, so nobody was left to tell the disk of it and its ranges waited for good.
A record now keeps any incarnation that its tenure overtakes, and the disk counts as one that has forgotten.

At first a tenure named only its last 64 incarnations, and began anew if `PEERS` was lost. Either turned the rule off for the rest of the store's life. It now names [the whole line](f29-restarts-without-a-network.md), and the store keeps that line in its identity,
which is synced before a new incarnation says anything. If `PEERS` is lost, or does not end where the store does, the tenure takes its line from there. So there is no longer a tenure that shows nothing.

**The tests.** `TestOustedOriginalMakesNoQuorumWithARestoredDisk`, `TestRestoredDiskIsNoRivalOfATenureThatItOvertakes`, `TestOustedOriginalIsARivalThoughItHasOftenRebooted` and `TestLineOutlastsTheListOfPeers`.
The mutants are `rival` and `line-outlasts-the-list`.

**What it cost.** Such a range waits, and `seam status` names the original. Words that count in full are not looked at. The store's identity grows by some 15 bytes with each reboot.
