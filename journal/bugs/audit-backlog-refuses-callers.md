# Span deletes of new callers are refused while the first range is away

This bug is open. It is `audit-backlog-refuses-callers`.

**Found by** a test that followed a lead: span deletes were refused after about 2,300 hosts, while the first range had no majority.

**How it showed.** A node that could not write the audit trail took one span delete from each of 834 hosts, and refused the next host's. Three nodes make about the lead's number. Callers that already have an entry there go on, since theirs are folded.

**The cause.** The trail is in the first range. Until that serves, a node holds an entry for each caller, which is a certificate and a host, and it [refuses a new one at 96 KiB](audit-drops-callers.md).
No span may be deleted without an entry that names its caller, so any finite room has such a bound.

**An attempt, which was not kept.** With 16 times the room, the node took 8,000 hosts. But it saves all its entries, and sends them to a keeper, before each span delete of any caller. These times are with a file in memory and no keeper:

| hosts | the file | each span delete |
| --- | --- | --- |
| 700 | 75 kB | 1.5 ms |
| 2,000 | 215 kB | 4.6 ms |
| 8,000 | 863 kB | 14 ms |

And the trail has room for 128 KiB, so it would drop most of those entries as they arrived. The attempt so bought span deletes that `seam audit` would never show, which is what the refusal is there to prevent.

**The test** is `TestManyCallersDeleteSpansWithoutTheFirstRange`, which is expected to fail.
