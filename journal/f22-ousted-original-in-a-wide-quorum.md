# An ousted original in a wide quorum

**How it showed.** A copy took B's place and committed a write with A. C had logged the copy's incarnation, but had not had the news. A was then restored, and A, C and the original B elected a leader without the write (P2, P51).

**The cause.** A wide quorum counted a word from any incarnation. It allows for one store that has forgotten, and here were two.

**The fix.** A tenure names the incarnations that it follows. If it goes back to the store's first, and does not name one that the range has applied or logged, its holder is a rival of that one, and its word does not count (`raftgroup/count.go`, `Protocol.Descent`).
A restored disk is no rival, since it must learn the last incarnation before it is admitted. Keeping a list of ended incarnations in the log was considered. But a leader may record them in any order, so an honest store could have been ended by mistake.

The simulator found a flaw in the first version, in 2 seeds of 600. A restored disk's tenure came through a node that had missed the recorded one, and outranked that, so nobody was left to tell the disk of it and its ranges waited for good.
A record now keeps any incarnation that its tenure overtakes, and the disk counts as one that has forgotten.

**The tests.** `TestOustedOriginalMakesNoQuorumWithARestoredDisk` and `TestRestoredDiskIsNoRivalOfATenureThatItOvertakes`.

**What it cost.** Such a range waits, and `seam status` names the original. Words that count in full are not looked at.

**What is left.** A tenure that has lost its list with `PEERS`, or whose list is full, shows nothing, and counts as before.

## A second reader

Reading `Descent` for false verdicts found none, and no honest range waited in some forty kills, reboots, restores and wipes of real processes.

What is left is open, and could be closed by keeping a store's whole line of incarnations. It lasts for the rest of a store's life once that has rebooted 64 times or lost `PEERS`.
`TestOustedOriginalIsARivalThoughItHasOftenRebooted` shows it, as an expected failure.
