# A coordinator that could not call its peers kept its locks for six seconds

**Found by** the independent test of the core, as a lead.

**How it showed.** A firewall let the coordinator's node be called, but call no peer. Puts waited for a second. Transfers and scans waited for 3.7 to 6.1 s, in four tries of six.

**The cause.** The node lost its leaders, but went on answering reminders, and promised to release its locks. It doubted an Unlock only after 5 s, and a Commit only once its locks were overdue.

**The fix.** A node that is unfit to coordinate tells a leader to go ahead once the lock's step has been out for a second (`coordinator/remind.go`). It also sends on the callers that can safely repeat.
A first version gave up the whole session there. It would then have released nothing more if it was the home that was away, so the session now stays.
In six tries of the first case, transfers then waited for 1.4 s at most, and scans for 2.2.

**The cost.** A node that is being drained may have its session ended after a step of a second, where it had five. A reminder for a session whose home is at another node waits for the coordinator's goroutine.

**The test** is the last block of the script `txn_lost_home`.
