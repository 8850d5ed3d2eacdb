# How does a release stop being a peer?

Release 0.4 runs beside 0.3 only. It raises a folder of 0.1 or 0.2 to cluster version 3 as it opens it, and writes that version's formats at once. The cluster's own version follows once every store can run at it.

## The problem

Eight gates and three fallbacks let 0.3 run beside 0.2, and each doubled what had to be tested. The tests had not kept up: nearly all of the simulator's seeds, and most tests of the store and of placement,
ran with the gates shut, which no new cluster does. Opening them showed [a flaw in placement](../bugs/held-at-three-is-not-spread.md). No seed failed, and no transcript changed.

The stand-in for a next version, compressed entries behind a build tag, could go too, since there is now a real release to upgrade from.

## The options

They were weighed by reading the earlier programs, and the last was run against them.

| option | what is wrong with it |
| --- | --- |
| Refuse a folder of version 2, and ask for `seam upgrade` under 0.3 | Old folders must open. |
| Raise the folder and the cluster at once, as 0.2 did for version 1 | A node of 0.2 stops as soon as any peer shows it a later cluster version. So one node with the wrong program would stop all the others. The nodes of 0.1 were safe only because they could not finish a handshake. |
| Ask the peers before the folder is touched | It keeps the way back open, but is a new step in every start, and proves nothing about a peer that is down. |
| **Raise the folder at once, and the cluster once every store can run at 3** | A node that was started by mistake cannot go back to 0.2. It is cut off, is not ready and logs why, and the rest serve. |

Until the cluster is at 3, a node of 0.4 speaks only to others of 0.4, so nothing that it writes reaches a folder that 0.2 would open. A cluster of 0.3 that never ran `seam upgrade` already
has that fact about every store in its list of peers. So its first node of 0.4 raises it, the others follow as they admit that node, and it rolls on with no stop.

The folder's version is saved before the store opens. That save must not hide that the folder is a copy, which only the identity of the file `PEERS` shows, so a copy's mark is written back as it is.

## The tests

| test | what it runs |
| --- | --- |
| The scenarios `upgrade` and `upgrade-calm` | They found a cluster with the program of 0.3, and replace it node by node under load. One node goes back twice before `seam upgrade`. |
| `TestClusterOfTheSecondRelease` | It has real nodes of 0.2: one is replaced by mistake, one is left down in a full stop, and all roll through 0.3 with no `seam upgrade`. |
| `TestRollingUpgradeDuringAStorm` | Version 4 has no format of its own yet. So any batch whose sender may use it must find its receiver's folder already closed to the earlier build. The stand-in checked that only for entries that compressed. |
| Package `baselines` | Seven archives of 0.3 join those of 0.1 and 0.2. Two are folders of 0.2 that 0.3 has run, with and without `seam upgrade`. One has five nodes that were killed as ranges took two voters at once. |

In `upgrade-calm`, at 2,000 operations a second on three cores, none failed and the longest write took 50 ms. The tests that open the archives also passed with the clock 400 days ahead, when their pins have long expired.

No archive has a `--log-dir`, since its link is an absolute path, or a store that was set aside.
