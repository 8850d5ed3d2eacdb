# A neighbor's policy began the ages again

An outside test of the policies found it. A job gave each day's prefix the expiry of the day before, and no key ever expired. To set and unset the replicas of a part of a span did the same once.

**Cause.** Neighbors that said the same were joined. No one policy had covered the joined span, so it got a new ID, and the marks of both were dropped.

**Fix.** A policy is stored in parts while its keys differ in how long they have had their expiry. `seam policy list` still shows it whole. The next change of any policy joins the parts that have aged in full, under the later ID.
A policy now takes the marks of all the spans that tile it, as far as they agree. One of them must have its ID, so no mark is older than its expiry.

Never to join would have used up the 64 spans in as many days. Always to join would have given the old keys the ages of the new. A job that adds over 64 neighbors within one expiry is now refused, and told why.
A standby has no marks, so it divides nothing. Nothing new is stored: a node of 0.4 sees ordinary neighbors, and loses only ages when they are joined.

**Tests.** `TestNeighborsKeepTheirAges`, `TestPartThatHadMoreReplicasKeepsItsAgesAndItsNeighbors`, `TestMarksServeOnlyAPolicyOfWhichTheyHaveEveryKey` and `TestStandbyDividesNoPolicyByAge`.
