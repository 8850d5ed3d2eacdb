# N34: a cut filled the proxies with hellos

**How it showed.** `wide` with seed 14108358 cuts 10 nodes off from the other 17 for 9 s. The driver's open files rose by 2,500 a second, to its limit of 20,000.

**Whose sockets they were.** The proxies', and the nodes' dials caused them. A node closes an attempt after 3 s. A proxy keeps both of its sockets until the cut heals, as the end of a stream
must wait too. After [an earlier fix](bug-storm-of-hellos.md), a link whose hello went unanswered still dialed twice a second, for ever. Two lanes, 340 directed pairs, two attempts a second and two sockets make 2,700.

That is no quirk of the test. A paused process, or a sidecar whose far side is gone, also takes connections and answers none, and must deal with each later.

**The options.**

- Have the proxy drop attempts that their caller has given up. That would hide the rate at which nodes dial, which this check is there to catch.
- Back off. Each attempt that TCP has connected waits twice as long as the last, until that store answers one. The count is kept for each store, across lanes and dials. After about 2 s a link has one attempt open at a time.

Seam backs off. The test is unchanged. Lost SYNs are still repeated every 150 ms.

**What it gained.** These are all the runs, with that seed, on a crowded machine.

| | cores | the most open files | times that a proxy failed | current counts that succeeded, through Go and etcd's API |
| --- | --- | --- | --- | --- |
| with this fix | 4 | 11,500 | 0 | 0 and 1 |
| with it, and transactions in batches | 8 | 13,000 | 0 | 3 and 4 |
| 16a4e62d | 8 | not counted | 810 | 26 and 18 |

**All three failed `sufficient`,** which demands 50 of each, as it [does on starved cores](bug-wide-counts.md). The newer code did worse at it than 16a4e62d. One run each cannot tell whether that is a regression.

**The cost.** Behind a proxy that accepts connections and drops their bytes for good, a link can take 3 s to come back, where it took 0.6.

**The test** is `TestPeerThatIsSlowToAnswerGetsFewHellos`.
