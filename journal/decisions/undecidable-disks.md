# Which exceptions about disks can be removed

[The first list of promises](../reviews/first-promise-list.md#exceptions-to-be-removed) has exceptions for restored and copied disks. Each part of them is fixed, or impossible.
It is **impossible** if two histories need different answers, and every node has the same disk and the same messages in both.

A, B and C are a range's voters.

## X1: two restored disks

**Fixed** where each is shown to be old by a voter that heard it get further, or by its own machine's sync counter ([F25](../bugs/f25-two-doubtful-disks.md)).

**Impossible** otherwise, across a reboot. C is cut off. In one history A and B then lose power. In the other they are imaged, acknowledge a write, and have the images put back. To refuse both would
need an operator after every power cut, against P11.

The same holds if only a fourth node D heard them get further, and its news has not come. A, B and C see the same as in a power cut that D did not survive, and to wait for D would stop a range that has all its voters, against P11. Once the news does come, [the cluster refuses requests](../bugs/bug-backups-keep-serving.md).

## X2: copies that arrive while their originals are silent

**Impossible.** In one history A has died, and its backup is started. In the other A is paused, and its backup is started. To keep the backup out of both would break P12. The range loses nothing by one such copy, nor by
a second once it has recorded the first. Before that, they are X1.

## X3: the image of a sole voter

**Impossible** across a reboot, if its `--join` list names none of the later nodes: see [F18](../bugs/f18-sole-voters-old-disk.md#a-second-reader).

## X4: a clone made with its memory

**Impossible.** In one history a machine is paused and goes on. In the other it is cloned as it pauses, the original goes on and dies, and the clone wakes. If only its clients and one voter heard the original, and that voter is
away, then the clone and the third have the same memory, disks and messages in both. To refuse both would stop a range that has a sound majority, against P11.

## X5: a forced removal beside a rebooted disk

**Impossible** if C heard nothing of B after the copy was made. A is dead. In one history B rebooted. In the other B and A acknowledged a write, and B was restored. The range waits in both, and only the operator can know which it is.

That the repeat of a transaction can then apply twice is [a known issue](../bugs/bug-removal-beside-a-restore.md).

**Fixed** if C did hear B get further, or B's machine has not rebooted: [the removal is refused](../bugs/bug-forced-removal-beside-an-old-disk.md).

## X10: init on a wiped node

**Fixed** while a seed is merely stopped ([F20](../bugs/f20-init-on-a-wiped-node.md)), and while a running member can reach a wiped seed: it greets its missing seeds five times a second, [whoever else is missing](../bugs/bug-greetings-and-seeds.md).

**Impossible** once the seeds are all wiped and no member's call arrives. In one history A, B and C are new, and name only each other in `--join`. In the other they had a cluster with D and E, and were wiped; D and E are stopped, cut off, or slower
than any given wait. The three have the same empty folders, command lines and messages, and get the same `seam init`. To found no cluster in both is against P47, and no wait is long enough, since D's call may always come just after it.
So the second that `init` waits proves nothing and permits nothing. What lets it go on is the operator's word that there is no cluster, and the wait only catches some cases in which that word is wrong.
Only something outside the folders can tell the two apart, which is what `--cluster` is for.

## A store's line cannot be shortened

A store's record keeps where its disk ended at each reboot, and whether a quorum took that on trust. In one history a reboot of long ago was a power cut. In the other it was a restore, and the only node that heard the disk get further has been away ever since.
The cluster is the same in both until that node returns, and must then [refuse in the second](../bugs/bug-backups-keep-serving.md). Nor does the word of every known store end this, since the old disk may have forgotten the witness. So no note can be dropped. That a hello has room for only about 30,000 is [a known issue](../bugs/bug-many-reboots.md).

## X12: what a node has not heard

- **Impossible:** a copy that passes for an heir. In one history a store stops, and reboots. In the other it stops and is copied, and the copy starts while the original runs out of this node's hearing. To believe neither would keep out every rebooted node, against P11.
- **Impossible:** a rebooted node that meets copies first. In one history its disk is a backup, and its peers have since been restored one at a time. In the other its disk is the original, and the peers are copies that ran with a copy of it. To refuse both is [F31](../bugs/f31-restored-disk-never-rejoins.md).
- **Impossible:** a restore and a power cut, both while the node was away. In one history a spare S that it knows is restored, a store is removed, and D, E and F lose power. In the other, backups of D, E and F are started together beside a backup of S, and remove that store.
  The node never heard D, E and F get further, and is told the same in both. It keeps them out, since to join the second would deny acknowledged writes. The same holds if a quorum needed the restored disk itself, or if that disk has yet to be recorded.
- **Fixed:** a damaged backup has its silent original declared gone only once no range names that store, so no write is lost ([F21](../bugs/f21-damaged-store-without-its-successors.md)).
- **Impossible:** two replicas that are wrong alike, when the third is damaged before a check. They agree, and the third cannot be read, just as if both were right. Only never deleting a damaged store would keep its evidence, and the disk would then fill.

## X13: a reboot while another voter is away

**Impossible.** A is down, wiped or damaged. In one history B has rebooted. In the other A and B acknowledged a write that C missed, and B was restored. To go on in both loses that write, against P2 and P12, so the range waits in both, against P11.
That includes a power cut which damages one disk, against P42.

So is the wait for every other store after a forced removal. With the help of the disk that B has forgotten, the range may have moved to any store that is silent, and B and C see the same if it has not.

## A second reader

Each showing above was checked against the code as it is now, by looking for anything in a folder, a machine or a message that differs between its two histories.

| limit | verdict |
| --- | --- |
| Two old copies serve (X1) | It stands. A copy of files can be told from its original, but not an old copy from a fresh one, and moving every node by `cp` must work. With only ever two voters, `--join` was evidence that went unused: [fixed](../bugs/bug-two-node-images-served.md). |
| A second restore comes too early | It stands. The stale replica and the two restored disks see just what they would after a power cut in a range that never moved. Only asking every store would differ, and then a power cut would need every store back, members or not. |
| One restored disk beside one that is gone | This is no longer a limit with three voters, which wait (`TestDiskThatIsRestoredAfterAForcedRemovalGivesNoAnswer`). With five it takes two restored and one gone, which is a lost majority, and X1. |
| A restore beside a clone | It stands. The original, the restored disk and the third voter have heard nothing of the clone, or they would refuse the original. That is X1, with the original as the second old disk. |
| A sole voter's image (X3) | It stands, for a `--join` list that names no later node. |
| A drill at the real addresses, and a fork whose sides both reboot | They stand. Each side has a whole, true history of the cluster, and nothing but the operator's intention says which is the real one. |
| A clone with its memory (X4) | It stands. A hypervisor's generation ID would differ, but also changes when a machine is merely resumed, and most have none. |
| An older copy passes the sync counter | [Fixed](../bugs/bug-copy-passed-the-sync-counter.md) for a copy of files. The folder that was left behind, untouched, cannot be told from a process that was only stopped. |
| A damaged backup has its store declared gone | No write is lost by that alone. The mark needs every range on its side to do without the store, reaches the originals only through a node that admits both sides, and the original now [stays](giving-up-a-store.md) while its own ranges need it. |
| `seam init` on wiped seeds (X10) | It stands, without `--cluster`. |
| An empty node at a founder's address frees a promise | [Fixed](../bugs/bug-promise-freed-by-address.md). |
| A client follows another cluster at its addresses | It stands for a client that is given only addresses: it is told the same by the cluster that was meant. `Config.Cluster`, or an authority for each cluster, closes it. |
| A disk lies about fsync | It stands. After a power cut, such a disk is an old copy, and two of them are X1. |
| A lone node's log loses its tail | Damage is found by the mark in `SYNCED`, and the node exits. The bytes are gone, so deleting that file only says that the operator accepts it. |
| A table of a copy of the same store | This is not impossible. A table is tied to its store's key, name and size, which a copy shares, and is checked by its first entry. Closing it needs each table's salt in the manifest, which is Pebble's, and was not done. |
