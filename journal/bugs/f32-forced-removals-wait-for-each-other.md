# Two forced removals waited for each other

**How it showed.** The power failed while a machine was being refilled, and its disk was emptied again. The range named both its lost stores, one as a voter and one as a learner, and `seam node remove --force` refused each because of the other (P48).

**The cause.** The command refused whenever the learner's promotion *might* be in the log, since that could leave two lost voters. A range that runs soon drops the learner, but this one could not run.

**The fix.** The command looks. If the range is waiting, and no replica that answers has a further change of members in its log, then no promotion is committed or can be.

**The test.** `TestForcedRemovalsEndTheWaitAfterAPowerCutDuringARefill`.

**What it cost.** Nothing.

## A second reader

**The look at the log could be wrong.** A replica showed a logged change of members only once something else made it publish, and a range that commits nothing may never do so. So the command could allow a removal that the promotion
then made fatal. A replica now shows the change as soon as it is durable.

**A promotion that was logged and not committed** still had the command refuse. A replica now also says whom the change takes out (`ReplicaInfo.logged_outgoing`, a new field). If that store is written off anyway, the change costs no voter, and the command goes on.

`TestForcedRemovalsEndTheWaitAfterAPowerCutDuringAPromotion` fails without either fix (mutants `logged-promotion-is-shown` and `replacement-costs-no-voter`), and `TestDecisions` holds the refusal that must stay.
The first test has now been seen to fail without its fix too (`waiting-range-stands-still`).

A further reading found nothing against these. Only the last logged change is looked at, but a replica with more than one stops the command anyway. The first test's removals moved into a helper, and it is as strict.
