# A clean stop waited two seconds for a silent peer

**Found by** an outside review of the Kubernetes manifest.

**How it showed.** One node of three was down, and a second pod got a short grace period. Its hook used that up, which leaves a process 2 s. The node was killed before it had written its farewell, and after the reboot its ranges waited for the first.

**The cause.** A silent peer is asked for a token too, since it may just have returned. It was given the whole 2 s to answer.

**The fix.** It gets half a second, if any other candidate is live. The rules that choose the keepers are as they were.

**The cost.** A peer that has just returned, and takes longer than that over two syncs, is not a keeper. Among three nodes the other is then the sole one.

**What is left.** A peer that has hung, and is not yet known to be silent, still costs the 2 s.

**The test** is `TestCleanStopHardlyWaitsForASilentPeer`.
