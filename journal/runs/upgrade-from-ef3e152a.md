# Upgrading from ef3e152a

## The problem

The fixes since ef3e152a changed entries, records of request IDs, locks, backups and salvage. That release must still upgrade node by node, and all that it stored must open.
The tests run only today's code at an older version, so they cannot show how the real program of ef3e152a takes what a new node sends.

## What it stored

[A generator](../../internal/testing/baselines/testdata/ef3e152a/generate.go) saved four archives with that program.

| archive | what is in it |
| --- | --- |
| `spans` | Folders killed under load, with span locks, committed batches, an open merge, a spilled key, a pin, a policy and settings. |
| `following` | The same, with a following backup and its place, and with one node far behind. |
| `backups` | A place with two full backups and their changes. |
| `salvaged` | A salvage's files with 13 doubtful spans, and the cluster that they were restored to, not yet open. |

A job keeps its place's full path. So the saved one writes to `/proc/self/cwd/place`, and a test chooses the folder by changing to it. The alternative was a fixed path, which tests on one machine would share.
The tests also passed with the clock 40 days on. No pin lasts over a day, so the pin is checked only while the archive is younger than that.

## Real processes

Three nodes of ef3e152a served two programs, one built with each release's Go client. These made transfers, adds, conditional puts, span deletes and transactions on spans, all with request IDs, and repeated earlier ones at random.
Each of their eight callers knew the exact answer to expect. A backup followed, one key had spilled, and the ranges compared their replicas every 2 s.

1. Each node in turn got the new program. `seam upgrade` was refused while one was left.
2. All went back, two of them by SIGKILL. One was down for long enough to need snapshots. The old program verified and restored what the mixed cluster had backed up.
3. All went forward again, and then came `seam upgrade` and another SIGKILL.
4. Both clients repeated every request and compared every key. The backup was restored, and the new client did so again there.

Between the steps, both releases' commands split and merged ranges, changed settings, policies and pins, and made backups.

| run | requests | wrong answers | failed calls | slowest request | replicas that differed or halted |
| --- | --- | --- | --- | --- | --- |
| at 4244334e | 80,360 | 0 | 0 | 282 ms | 0 |
| at 9b9ca0d0 | 74,617 | 0 | 0 | 170 ms | 0 |
| at 31c432bd | 71,103 | 0 | 0 | 667 ms | 0 |
| at c2f14711 | 92,304 | 0 | 0 | 191 ms | 0 |

From the second run on, each release's `seam restore` and `seam salvage` also ran against the other's nodes, and one salvage was of a mixed cluster.
From the third on, the mixed cluster twice lost a disk, whose store was removed by force and refilled.
As a control, a build gave [the new timestamps](../bugs/bug-revision-in-a-double.md) to entries of version 2. The run reported differing replicas 5 s after the first node had it.

A separate run with TLS and no load kept the certificates of ef3e152a. A prefix and a revocation held at every step.

Not tried: five replicas, S3, a damaged disk, and etcd's or HTTP's clients under it.

## By reading

Every change to what an entry does is either marked in the entry, or is to an answer that no replica stores. These are left:

- `seam check` cannot have a leader of ef3e152a compare its replicas at once. It says so.
- A node of ef3e152a does not count the call-offs of a forced removal. So the fix for one that comes back holds only once every node has the new program.

## What it found

A salvage of a mixed cluster [could lend a log to a node that would not apply it](../bugs/bug-log-lent-to-an-old-node.md).

The guide said that the upgrade from 9dd52c34 needs no `seam upgrade`. That left the cluster at version 2, with the fixes of version 3 off. The guide now ends both upgrades with it, and `seam status` says that fixes are off until then.
`TestFirstReleasesClusterGoesOnToTheNewestVersion` follows those steps.
