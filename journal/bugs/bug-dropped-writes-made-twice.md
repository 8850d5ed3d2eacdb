# The guide to salvage had an operator pay twice

**How it showed.** For an `undecided` transaction the guide said "Make the dropped writes", and that a repeat gets "outcome unknown". `TestSalvageKeepsWhatCallersWereTold` first required
that a dropped leg has no value, and failed in two ways.

- After a death and a reboot, a caller's repeat applied a payment that the report listed as dropped.
- After two of five were lost, the files already had whole payments that it listed as dropped. In each that was traced, the record of the request ID named another attempt.

Seam paid once in both. An operator who followed the guide would have paid again.

**The cause.** The report lists attempts, and not transactions. One that has not reached its request ID cannot be tied to its siblings, or to a repeat. It may lack other legs too.

**The fix.** The guide and the printed report now say to make a write only if the operator's own records show that it is missing. To tie the attempts together, every hold would have to carry its request ID.
That costs bytes in every Prepare, and does nothing once the ID's record is lost. The test now requires that the attempt which was dropped is not the one that the record names.

The steps also never mentioned `seam doubt clear`. After a salvage that had lost nothing, they left a cluster that refused every new request ID for a day. That is now step 7.
And they did not say that `--set` flags stay behind, though a shorter `request.keep` forgets IDs.
