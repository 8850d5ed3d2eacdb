# A short storm could miss its own hard case

**How it showed.** `TestStormOfFiveNodes` failed `sufficient` under the race detector: no replica had been subsumed, and it demands one. Every answer was right. One of 14 more runs failed in the same way.
Fourteen runs of `b48ec34` gave from 2 to 42 subsumptions, and the others of this version from 3 to 26.

**The cause** was in the test. Three of its five nodes hold every range until balancing begins, some ten seconds after the storm reboots them all. The seed fixes the victims, but random store IDs pick which two nodes are spare.
In both failures the victims were the two spares. They had almost no replicas while they were cut off, so no snapshot had any to subsume.

**The fix.** A storm of one round that has met every demand but the subsumption waits until the cluster is whole, deals that round once more, and must then show twice the successes, splits, merges and snapshots. It still fails if it has no subsumption.
The first round is as it was, with the same seed, and all of it is judged. A storm with a duration is unchanged.

**The check.** With the second round forced, three runs of three passed, with 22 to 35 subsumptions.

## A second reader

A second reader read the change and the logs of both failures, and ran no storm. **The test was wrong, but its replacement is not quite as strict.**

The logs bear out the cause. The first range went to nodes 1, 3 and 4, and the faults cut off and killed nodes 2 and 5. Balancing began six and nine seconds after the reboot.
Node 1 was a victim too, but it was wiped, which leaves nothing to subsume. None of the 230 snapshots in the logs subsumed a replica, so the meters missed none.
Nothing there points to a regression. Balancing is paced more cautiously than at `b48ec34`, though, and two sets of 14 runs cannot show whether that has made the miss more likely.

Every answer, required request, exit and error of the script is still judged over both rounds, and an error in the first round prevents the second. The replacement is looser in three ways.

- The demands are totals over the whole run, and are only a few percent of what a calm cluster serves. So a first round that served too little, and subsumed nothing, now passes if the second makes up for it. A stall makes it likelier that nothing is subsumed.
  Holding the first round to the original demands before dealing again would close this gap.
- A storm has two rounds in which to subsume a replica, so a change that makes subsumption rare is less likely to be noticed. One that makes it impossible still fails.
- The limit on recovery and the last examination apply only after the second round, whose restarts could clear something that the first had left stuck.

This holds for every storm of one round, and not only for that of five nodes. The reader found no data race: each storm has maps of its own, only the script changes them, they are read after it ends, and the meters are locked.
The doubled demands are reasonable. Both failed runs met them in one round, but for the subsumption.

The first gap was then closed as the reader advised, and the third was narrowed: the cluster must be whole, and pass `seam check`, before the second round. The second gap stays.

A further reading, with no run, found that the code does this: a first round that falls short of any other demand gets no second, and fails.
It found no race, since operations are recorded only once they have ended and the meters are locked. Nor is there a nil dereference, since every storm has a network, whose count is read only if the storm has a network fault.
