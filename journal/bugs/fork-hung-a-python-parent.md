# A Python program could hang in a fork

**Who found it.** `test_every_client_is_refused_in_a_child_whose_parent_has_used_one` ran out of its two minutes on crowded cores.

**How it showed.** A program used a client and then forked. The parent never came back from the fork, though its child was to do nothing with gRPC.

**The cause** is in gRPC 1.51. Its core's handler for a fork first lets no thread begin new work, and then waits for its executor, which was about to. Python's gRPC calls that support optional, but the core runs it unless it is told not to.

**The fix.** A client's first call sets `GRPC_ENABLE_FORK_SUPPORT=0`, unless the variable is set. No client works in a child from then on, so the handlers gain nothing.
Setting it at the import was tried first. That would also have changed a program whose other libraries use gRPC before a fork, and Seam only after.

That alone made another race worse: a fork in the milliseconds in which gRPC shuts down fails one of its assertions. So the first call also opens a channel that never connects, and keeps it. gRPC then never shuts down.

| runs, on crowded cores | before | with the variable | and the channel |
| --- | --- | --- | --- |
| the client is still open at the fork | 3 of 120 hang | 0 of 120 fail | 0 of 180 |
| the last client was dropped just before | 3 of 120 hang | **7 of 120 abort** | 0 of 180 |

**The test** is the one that found it. For a while it kept its client open, which a second reader called weaker. It is now as it was.
