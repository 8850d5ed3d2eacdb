# A merge waited for its idle neighbor's election

**Who found it.** An outside test of [the idle ranges' wait for a lost leader](../decisions/a-lost-zone-among-idle-ranges.md), before any release had that.

**How it showed.** With over 1,000 replicas on a node, one node was killed. `seam range merge` then gave up after 15 s if that node had led the right range.

**The cause.** Only callers' requests ended an idle range's wait. A follower dropped the left range's question, as it does any message that is meant for the leader.

**The fix.** Any such message has the follower take its turn as soon as its store can manage.

**The test** is `TestMergeHastensTheFailoverOfItsRightRange`.
