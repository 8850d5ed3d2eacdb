# A fast machine that served a range alone expired its request IDs early

**Found by** the review of the clocks, as a limit.

**How it showed.** By reasoning: a machine with a range's majority is its own witness while it hears no other. If both its clocks run fast, a repeat within `request.keep` finds no record, and pays twice.

**The cause.** One count of witnessed time aged both history and request IDs, and it had to run on a lone machine, or history would fill the disk.

**The fix.** Request IDs now age only while another machine is heard, unless the cluster has no other.

For a cluster on one machine no fix is possible. Take a run in which its clocks are right and a repeat comes after twice `request.keep`, and one in which they run four times too fast and it comes after half of that.
The machine sees the same in both. It must forget the ID in the first, or keep every ID for ever, so it forgets it in the second. A dated request is safe in both, since it is then refused.

**The cost.** While every other machine is down and not yet removed, the remaining one keeps all request IDs, and any doubt.

**The test.** `TestMachineThatServesAloneAgesNoRequestID` and `TestOnlyMachineAgesRequestIDs`.
