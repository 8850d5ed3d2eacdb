# A process that a node would refuse was heard through a relay

**How it showed.** Three reviews had noted it by reading (A6), and a test of the protocol shows it. Two copies of a store had each met one node. A node refused the lesser copy's connections, but took its batches
when the other node relayed them. It also took those of a clone that it had never heard of, beside those of the original that the clone had ousted (P51, P52). No run has turned this into a wrong answer.

**The cause.** A direct peer must be shown to hold its store's tenure, and the end of the incarnation before it is written to disk first. A relayed one was dropped only if it was known to have ended.
So a leader could hear two incarnations of a follower by turns, and what the roster knows against a rival (R19) was not applied to one that it did not have.

**The fix.** A relayed batch counts only if the roster has that very boot and incarnation as the holder, and the end of its predecessor is on disk.

**The test** is `TestRelayedProcessCountsOnlyOnceItsTenureIsKnownAndSaved`. The mutants are `relayed-holder` and `relayed-saved`.

**The cost.** A node that restarts behind a cut link is heard across it only once the news of its start has come round, and after a reboot once that is saved too. With three real nodes that took 0.04 to 0.34 s.

**A second reader** could not shut an honest node out. With the link between two nodes of three cut, one was restarted, rebooted and restored from a copy, and all three were rebooted together. Each time the leadership
then passed across the cut both ways within a second. By reading, a node that cannot save its list of peers hears no rebooted store through a relay until it can. No existing test was changed.
