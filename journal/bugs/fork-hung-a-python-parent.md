# A Python program could hang in a fork

**Who found it.** `test_every_client_is_refused_in_a_child_whose_parent_has_used_one` ran out of its two minutes on crowded cores.

**How it showed.** A program used a client and then forked. The parent never came back from the fork, though its child was to do nothing with gRPC.

**The cause** is in gRPC 1.51. Its core's handler for a fork first lets no thread begin new work, and then waits for its executor, which was about to. Python's gRPC calls that support optional, but the core runs it unless it is told not to.

**The fix.** A client's first call sets `GRPC_ENABLE_FORK_SUPPORT=0`, unless the variable is set. No client works in a child from then on, so the handlers gain nothing.
Setting it at the import was tried first. That would also have changed a program whose other libraries use gRPC before a fork, and Seam only after.

| runs, on cores with ten times the load that they carry | before | after |
| --- | --- | --- |
| the client is still open at the fork | 3 of 120 hang | 0 of 120 fail |
| the last client was dropped just before | 3 of 120 hang | **7 of 120 abort** |

**What is left.** A fork in the milliseconds in which gRPC shuts down can fail an assertion of gRPC's. The test now keeps its client open, since it is about the child.
