# Calls to healthy ranges are refused just after a range is lost

This bug is open.

**Found by** the fixer of [the lasting case](bug-lost-range-sheds-healthy-calls.md), who left it.

**How it shows.** For a few seconds after a range is lost, a node with many gRPC calls waiting for it can refuse others as overloaded.

**The cause.** The failover makes calls late, which begins 2 s of shedding. Meanwhile the calls that wait for the lost range count as a queue.

**A fix.** The shedder judges a call by its headers, and would have to know what the open ones wait for. That was not built.

**The test** is `TestCallsThatWaitForALostRangeHaveNoOthersRefused`, which is expected to fail.
