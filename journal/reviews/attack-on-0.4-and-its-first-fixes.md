# Outside tests of release 0.4, and of the first fixes to it

Nine models that had written none of the code tested unchanged programs, as separate processes on one crowded machine. Three took a7c05e38, and six took the fixes as they landed.
Each find has a case and a control, and [the list of bugs](../bugs/README.md#found-since-a7c05e38) says what became of it. This page has what held, and the leads that nobody has followed.

| what was tested | bugs | the worst |
| --- | --: | --- |
| 0.4: ranges, transactions and clocks | 3 | The cluster's time stood still between two clocks, so an expired hold was captured. |
| 0.4: clients and packages | 10 | A guard after `otherwise()` was dropped. |
| 0.4: the operator's tools | 11 | An archive gave a value that had been undone. |
| the fixes to the log, the clock and the salvage | 2 | A salvage waited for a lender that was stuck itself. |
| the fixes to rights | 12 | The upgrade brought back a certificate that 0.4 had revoked. |
| the fixes to backups and standbys | 12 | An opening passed a lost manifest. |
| the fixes to clients and the undo | 12 | A restore advised an add of money that was there. |
| the fixes to transactions | 2 | A capture that waited through an outage was judged by the time before it. |
| the second fixes to standbys, revocations and the undo | 6 | A node that was killed in its first start revoked an authority. |

**Many of the bugs in the last six rows were made by the fixes.** Nobody has tested the fixes to the last row from outside.

## What held

- **No running cluster lost or doubled a write.** Seven runs of 0.4 on three to seven nodes recorded 309,257 calls through five interfaces. They had 124 faults of nodes and links, 197 spells of delayed and reordered packets, 137 settings of a clock and 1,559 merges.
- 0.4 and the new build were swapped node by node and back, 18 times, under 334,000 checked writes. Fourteen times all three logs were torn, and then opened by the other release.
- The new log took 16 rounds of power cuts and torn writes, under 234,000 writes.
- In about 20 salvages under load, no key was wrong in a span that the report called sound.
- Six standbys whose backup began again 12 or 13 times each found no false difference, and equalled their sources. Four began on 0.4 and were upgraded halfway.
- A revocation on one node of five reached all within 2.5 s, and outlasted a kill of all. An authority was replaced under load with no failed call.
- An undo after 500 random adds and deletes named the same 126 losses from the export and from the backup, and its advice made every balance exact. One of 30,000 keys was exact after a kill amid its writes.
- None of 118,512 answers to transactions was wrong under kills, pauses, cuts and delays, with TLS and beside nodes of 0.4. Nothing starved with links of 1 or 5 ms.
- Both releases' packages ran together through an upgrade, with payments, holds, cursors and feeds.

## Leads

These were only read, or seen once.

- With one survivor under load, a salvage listed 941 keys as lost whose last value was in a file that was still there. That may be a flush that was never listed.
- In a salvage, a lender that has collected the lost version lends nothing, though it can read the present one.
- A standby looks for a rival only an hour back. At an opening, one node's stale view of the place may hide another's report of a lost manifest.
- A job that is paused on copied folders has no owner, so that cluster never sees that it is replaced.
- A node takes any revocation from a peer, unverified and for good. The checks of the list are quadratic, and were not tried with 10,000 entries.
- The packages tell a chain in `revoked.crt` by the issuer's name, and the nodes by the signature. Nor do the packages refuse a node's certificate that a holder has signed, if your own authority let that holder sign.
- The cluster remembers 32 folders of archives, and not by last use. So 32 new ones push out one that is in daily use, until its next run.
- The packages have no option that names the cluster. An endpoint that has passed to another cluster with the same authority would take their calls.
- Over HTTP a `request_date` of 0 means no date. Go and the packages refuse it.
- Coordinators of 0.4 send no tallies, so a mixed cluster chooses how many nodes coordinate by a part of its rate. Over links of 25 ms on busy cores, the first coordinator often moved with no fault.
- The undo of 0.4's command should still drop an earlier loss against a new cluster, and its import should refuse a new export that has a counter.

Not tried on the fixes: S3, encrypted standbys, wrong monotonic clocks, and full disks across the upgrade.
