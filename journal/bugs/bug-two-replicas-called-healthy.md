# A cluster that had lost one of three nodes was called healthy

**Who found it.** The independent test of the operator's tools.

**How it showed.** After the forced removal that the runbook asks for, status and the metric counted no range as under-replicated. No alert fired, and one restart then stopped every range.

**The cause.** Status excused every cluster of fewer than three nodes, and also one that had had three.

**The fix.** A cluster that has had nodes at three addresses is not excused. Its ranges are under-replicated, and the reason says to add a node.

**Changed tests.** The three waits for a whole cluster pass over that one new reason, so they accept just what they did.

**The test** is `TestJudge`.
