# A review of salvage and restore

A tester who wrote neither followed [the guide](../../docs/salvage.md) on real processes, and tried to lose a write, divide a transaction unreported, pay twice, or be left with no way on.
It found [a salvage that left out a node](../bugs/bug-salvage-without-a-node.md), [wrong advice](../bugs/bug-dropped-writes-made-twice.md), and [three smaller faults](../bugs/bug-restore-and-open.md).
Two wrong answers came from [reading the changed tests](changed-fault-tests.md#recovery-in-place-and-salvage): [a slow clock](../bugs/bug-restore-on-a-slow-clock.md), and [a payment applied twice](../bugs/bug-salvage-of-two-attempts.md).

## Under load

    go test -tags system ./cmd/seam -run TestSalvageKeepsWhatCallersWereTold -disasters ""

31 callers pay by the Go client, the command line, HTTP and etcd's API, while ranges split and merge. Each payment has keys of its own. The record of their answers is checked against the restored cluster,
every request ID is repeated, and it is checked again. A run has 1,000 to 17,000 payments.

| disaster | what held |
| --- | --- |
| A death and a reboot, with or without a follower that lags. A power cut that kills one of five. | No leg was missing. Once the doubt was cleared, every repeat was confirmed, and applied once. |
| A lone node, restored to five. A node that is paused through the salvage, and resumes under load. | The same. |
| Two commands at once, killed eight times, each time with a node. | The same, after the fix. |
| Two of three, two of five or three of five are lost. A death beside an old disk. | Up to 14,479 legs were missing. Each was listed, or in a named span and after its `until`. Nothing was paid twice. |

## By hand

| tried | outcome |
| --- | --- |
| Values of 1.5 MiB and empty ones; keys and boundaries of 4 KiB, `\x00` and `\xff` | The scans were identical, also after a second salvage and restore. |
| Repeats of a declined transfer, of a delete, and of 150 adds to a key with a small `request.max-bytes` | None applied again. |
| A destination under a file, in `/proc`, behind a dead link, or `s3://` | Refused before the end. |
| A destination that the nodes do not share | Refused before the end. |
| 3,001 ranges, split by hand | [The restore failed for good](../bugs/bug-restore-of-a-full-trail.md). |
| Relative paths, spaces, links, `..`, a node's own folder | They work. The command that the salvage prints lacked quotes, and now has them. |
| Writes that fail partway, by a limit on file size; a node killed while it writes | An error that names the file or the node. The next run finishes. |
| A truncated manifest, another salvage's manifest, the wrong folder | Refused, and the cluster then took good files. |
| The restore killed; a node paused; all three rebooted | It finished. Meanwhile reads, follower reads, writes and `seam open` were refused. |
| Reads on ended nodes, and on a paused node that resumes beside two which had rebooted | None was answered. |

A disk that is really full was not tried, nor a network file system. TLS was left to `TestRestoreKeepsTheOldClientsOut`.

## What is left

- A salvage that has finished prints its report again without reading its files. The restore finds any damage.
- `seam status` on an ended cluster says so, but may still advise bringing nodes back.
- A paused node is left out with the words "the node hung up: if it uses TLS, use --certs".
