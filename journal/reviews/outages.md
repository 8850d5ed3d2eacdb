# The outages that were known at ef3e152a

The manual and this journal admitted outages that were neither in [the index of bugs](../bugs/README.md) nor among the known issues. This is how each stands.

## Fixed

| outage | where |
| --- | --- |
| A request ID that is dated hours ahead was retried until the deadline. | The Go client calls it invalid. |
| A session's home had followers that could store nothing. | [Its file](../bugs/bug-home-with-useless-followers.md) |
| A restarted node took itself for hung. | [Its file](../bugs/bug-slow-node-took-itself-for-hung.md) |

## No fix is possible

[A second reader](changed-fault-tests.md#the-showings-that-no-fix-is-possible) found some earlier showings too wide. Those have been narrowed, or are listed as open.

| outage | why |
| --- | --- |
| A range stops if one machine reboots while another is down. After a forced removal it waits for every other store. | [X13](../decisions/undecidable-disks.md#x13-a-reboot-while-another-voter-is-away) |
| A node that was away during a restore and a power cut keeps out its peers. | [X12](../decisions/undecidable-disks.md#x12-what-a-node-has-not-heard) |
| A cluster's only node waits on a copy of its folder after a reboot (`lone-node-moved-waits`). | In one history the node stops, its folder is copied, and the machine reboots. In the other the original runs again after the copy is made, and acknowledges a write, before the same reboot. The copy then starts with the same files, memory and command line, and has no peer to ask. To serve in the first history is to lose that write unreported in the second. A mark made at the stop would be in both copies, and the original may be on another machine. Only the operator knows, and a salvage is that word. `TestLoneNodeServesAfterARebootAndWaitsAfterARestore` holds the refusal. |
| A disputed range waits for an operator. | Two replicas differ, and no independent third agrees with either. The disks are the same whichever went wrong, so any choice gives wrong answers in one of the two histories. |
| A batch's keys stay locked while its home has no majority. | The other ranges see the same whether or not the Commit was logged there. To apply or to drop their parts would halve a transaction in one of those cases. A decision that is kept in more places survives more faults, but blocks in the same way once those are lost. |
| A lost range stops backups, and the feeds that cover it. | Both promise every write up to a time. A majority that is only cut off may still be taking writes, and a backup of the other ranges alone would restore halves of transactions. `seam export` and `seam watch` still save those ranges' writes, since they promise only their own spans. |
| A survivor refuses reads at the last writes. | [Its file](../bugs/bug-survivor-behind.md) |
| It refuses recent reads after a second. | [Its file](../bugs/bug-survivor-refuses-recent-reads.md) |
| An upgrade leaves ranges in doubt, and a span delete that only a minority had logged stays unknown after a salvage. | The records that would give the outcome are gone. |
| A node is shut out while its clock is past its certificates' expiry. | [Its file](../bugs/bug-clock-past-the-certificates.md) |
| An etcd client stays with a slow node. | [Its file](../bugs/bug-etcd-client-stays-with-slow-node.md) |
| An idle etcd watch can be compacted if its node dies. | [Its file](../bugs/bug-watch-falsely-compacted.md#an-idle-watch) |

## How the list stands at 0.4

Release 0.3 listed 20 open issues that cost time or availability. The list then grew to 24, and the aim was 10. Two were fixed: `slow-watchers-hold-the-turns`, and `restore --deleted-from` beside a lost range.
`restart-near-the-peak` still failed in three runs of three, on a busy host. `flood-of-large-writes` and `etcd-transfers-beside-scans` each failed in their one run. The other expected failures were read, and not run.

| name | what stands in the way, and what to try next |
| --- | --- |
| `span-delete-by-new-clients` | Each piece's ID comes from the timestamp of the one before, and clients of 0.3 must find the same ones. A bookmark is a new record. Meanwhile, to answer a question about a finished piece without a log entry might make repeats ten times as quick. |
| `voter-without-room-stays-behind` | Placement could remove the replica and add it again, as it does one that has diverged. But its range would have two voters while the disks are full, and a second loss would then need a salvage. |
| `neighbor-waits-for-lost-range`, `dispute-behind-reboot` | Each changes a rule that guards the last right copy, and earlier attempts lost or overwrote data. |
| `audit-backlog-refuses-callers` | To fold a certificate's hosts into one entry would end the refusals, but the trail would no longer name each host. |

## Open

Each has an expected failure, and a row in the known issues.

| name | what a fix would need |
| --- | --- |
| `two-restores-in-power-cuts` | Proof that the other voters were sound each time. [Taking that on trust](../bugs/bug-two-restores-in-power-cuts.md) let old copies serve. |
| `neighbor-waits-for-lost-range` | A way to keep the right half's keys and the tail of their log. [One that kept only the keys](../bugs/bug-neighbor-waits-for-lost-range.md) lost a write. |
| `voter-without-room-stays-behind` | Proof that its old copy is needed by no salvage, so that it can delete that first. |

These are open too, and each has a file and a row in the known issues:

