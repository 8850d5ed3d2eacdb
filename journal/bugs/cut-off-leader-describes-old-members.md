# A leader that is cut off describes its range's old members

This bug is open, and has no expected failure yet.

**Who found it.** `TestLongStorms/5_nodes` failed once in three runs of the CI, with "range 548 still counts on node3".

**How it showed.** Only gossip reached node3. The other nodes replaced its replica of that idle range within 8 s, as their logs show. The test's `Describe` had not said so after a minute. The history of the keys passed its check.

**The likely cause,** by reading. node3 was the range's last known leader, and clients could still reach it. A leader answers `Describe` before it asks whether it has a majority (`awaitsLeader`, in `admission/requests.go`). Nothing else used the range, so nothing sent the client to the new leader.
The other possibility is that one `Describe` hung for 55 s. The report cannot tell them apart.

**To try.** Have a leader with no majority say that its answer may be old, so that the client asks the other members first.
