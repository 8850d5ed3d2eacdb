# A known node brought word from copies

**How it showed.** A node lost `PEERS` without a reboot, and first met a running copy of its cluster. It took that side. It then met the real nodes, and told them that they had been ousted, so they set their stores aside (P51, X12).

**The cause.** A peer in a known incarnation was never vetted. But an incarnation vouches for the store, and not for the list of peers beside it.

**The fix.** A tenure names the boot at which its list of peers began. A peer whose list is not the one that was known is neither known nor an heir, and is vetted like a stranger. Vetting every process would not have been enough, since an heir is believed.

**The test.** `TestKnownNodeBringsNoWordFromCopies`.

**What it cost.** A hello is nine bytes longer. Such a node stays with the copies until it is emptied.

**A second reader** ran that test four more ways: with `PEERS` damaged and not removed, with the node restarted or rebooted after it had met the copies, and with the originals all rebooted before it came back.
No original was set aside, and each still had the last write.
