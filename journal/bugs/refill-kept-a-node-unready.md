# A node that restarted amid a refill was not ready until its snapshots had come

**How it shows.** `/readyz` says that a range has yet to record the restart, while every range serves. It lasts until the last snapshot that was queued for the node has arrived.

**Who found it.** The scenario `second-failure`, in CI. The rebooted node was the learner of a range whose snapshot came third, at 128 KiB a second, so it took just over the 30 s that the scenario allows. Release 0.4 has the same code.

**Cause.** A store that has no data for a key waits for that range if the directory names it as a member, since a snapshot may have carried it past a split. That counted learners too.

**Fix.** Readiness passes over a range in which the directory has the store as a learner, while it has no data there. It trusts the directory no further than it did for ranges that have no member on the store. Every other use of the count is unchanged.

**Test.** `TestReadinessPassesOverAnyGaps` has such learners in every position.
