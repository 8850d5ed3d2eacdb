# Giving up a store

A store is set aside only on the word of the ranges that hold its keys. That is one gate, `inquiry.MayGiveUp`, whatever the reason for giving the store up.

## The problem

There were four ways to `store.aside`, and only one of them waited.

| why the store stopped | what it waited for |
| --- | --- |
| A read met a bad page | Heartbeats and gossip, which show neither a peer that is far behind nor one whose reboot is unrecorded |
| [Any other work met one](../bugs/bug-look-stopped-a-needed-store.md) | nothing |
| [A copy had taken its place](../bugs/bug-copy-ousted-the-newest-disk.md) | nothing |
| [It was declared gone](../bugs/bug-called-off-removal-came-back.md) | nothing |

No file was deleted, but a salvage neither read nor named the folder. So the only copy of acknowledged writes was lost to an operator who followed the manual.

## The gate

Each range that holds one of the store's keys must answer a current read of its descriptor, and its leader must count a majority of voters as up to date without the store. For an ousted folder the successor counts, as far as it has caught up.
One of those voters must also [read the whole range](../bugs/bug-set-aside-beside-damaged-peers.md).

- A **damaged** store votes meanwhile. If a bad page stops it anywhere else than at the gate, it is opened again as damaged.
- A **gone** or **ousted** store may not vote, so it is *held*: it stays open, with its membership closed and its services detached. Only a salvage talks to it, also after a restart.
- An ousted store whose successor no longer runs opens again in a new incarnation, and so succeeds it in turn.

A salvage asks the addresses of gone stores too, and names every `store.aside` on the nodes that it finds.

## The options for an ousted store

| option | why not |
| --- | --- |
| Only hold it | The runbook's own steps, which are to stop the copies and start the newest disks, would end in a salvage. |
| Go on in the incarnation that the sync counter proves | It would serve beside a single peer, where the chosen way waits for both. But peers rely on an ended incarnation never speaking again: it is all that stops a clone's original from making a quorum with a restored disk. |
| Take over only from a successor that is shown to be old | Every successor that has synced is ahead in its own incarnation, and the counts do not say whether a range used it. The ranges judge that for themselves (R19). |
| **Take over as after a reboot** | Chosen. A rebooted original has always done this, so no new state can arise. It was only the disk that could prove itself current that was thrown out. |

## What it costs

- A damaged store is replaced up to half a second later, and not while one of its ranges cannot answer.
- An original that takes over again counts as rebooted. If another of a range's three disks is lost just then, the range needs a salvage, which loses nothing.
- A gone store whose ranges have no majority does not rejoin as an empty one until they have, or until its folder is moved away.

## A store that cannot open

[Such a store](../bugs/bug-two-stores-cannot-open.md) was at first left outside the gate, as was one whose `CLUSTER` file is lost. Now its node runs no store until every range has confirmed, since the store's word on its keys is worthless.
It takes no more writes, so each range need confirm only once. A damaged store that ran until it was spared is asked about again, in case a peer has failed meanwhile.

| option | why not |
| --- | --- |
| Set it aside at once, and have a salvage read every `store.aside` | One node would be several survivors, some of them long out of date. And a file that was only mislaid could no longer be put back. |
| **Hold it, and have a salvage read it in place** | Chosen. A new store could not have helped a range with no majority anyway. |

## What is left

A store that grew from an old copy of the founder's disk is still set aside at once, since no range of this history has had it. So is one of which nothing shows that it was ever in a cluster.
The simulator still sets a fenced or broken store aside at once. It plays the taking over only as the reboot of an original.
