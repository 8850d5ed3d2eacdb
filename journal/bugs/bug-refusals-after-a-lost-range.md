# Calls to healthy ranges were refused just after a range was lost

**Found by** the fixer of [the lasting case](bug-lost-range-sheds-healthy-calls.md).

**How it showed.** For a few seconds after a range was lost, a node with many gRPC calls waiting for it could refuse others as overloaded.

**The cause.** The failover made calls late, which began 2 s of shedding. Meanwhile the calls that waited for the lost range counted as a queue.

**The fix.** The node's own client knows why a call waits. Once an attempt fails for another reason than overload, it tells the shedder, which forgets the call. That is then neither a queue nor, if it ends late, proof of one.
A coordinator that runs out of time without naming a range counts as overloaded.

**The cost.** In a real overload, calls that have met a split or an election are not counted either. The limits on memory still bound them.

**The tests** are `TestCallsThatWaitForALostRangeHaveNoOthersRefused` and `TestHostIsToldOfFaultsButNotOfOverload`.
