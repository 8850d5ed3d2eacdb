# A reader saw the audit trail among the events

**Found by** an outside test of rights.

**How it showed.** `seam audit` was refused to a reader. `seam events` and the console showed it who had changed which setting and from where, the span deletes and the refusals.

**The cause.** Each entry is also a line of the node's log, and every line became an event, for whoever may see the status.

**The fix.** A line that names the certificate behind it is marked as part of the trail, so a kind that is added later is covered too. A node gives those only to an admin, or to another node for its console, which shows them only to an admin. So a node's certificate still sees them, as it could by reading the first range.

**The test** is `TestOnlyAnAdminSeesTheAuditTrailAmongTheEvents`.
