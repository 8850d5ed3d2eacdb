# A short storm could miss its own hard case

**How it showed.** `TestStormOfFiveNodes` failed `sufficient` under the race detector: no replica had been subsumed, and it demands one. Every answer was right. One of 14 more runs failed in the same way.
Fourteen runs of `b48ec34` gave from 2 to 42 subsumptions, and the others of this version from 3 to 26.

**The cause** was in the test. Three of its five nodes hold every range until balancing begins, some ten seconds after the storm reboots them all. The seed fixes the victims, but random store IDs pick which two nodes are spare.
In both failures the victims were the two spares. They had almost no replicas while they were cut off, so no snapshot had any to subsume.

**The fix.** A storm of one round that has seen no subsumption deals that round once more, and must then show twice the successes, splits, merges and snapshots. It still fails if it has no subsumption.
The first round is as it was, with the same seed, and all of it is judged. A storm with a duration is unchanged.

**The check.** With the second round forced, three runs of three passed, with 22 to 35 subsumptions.
