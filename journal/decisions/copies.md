# When may a copy replace its original?

> The commands here that let old disks go on [were removed](lost-majority.md), in favor of [a salvage](salvage.md).

A process in an incarnation that its peer does not know is vetted before it is admitted or believed, and the evidence is each store's count of syncs.
A single old copy gets in as a restored disk if its original is silent, and copies that may have committed by themselves never do.
A store that was set aside is deleted by itself only if it carries a release, which is written on proof.

The rules as they stand are in [irreversible-steps.md](irreversible-steps.md#admitting-a-new-process).

## The problem

The [tenure](identity.md) leaves exactly one of two processes, and that is the later. It may well have the older data. Three [reviews](../reviews/reviews.md) in a row found ways
in which a backup that somebody started had healthy originals set aside, or in which a folder was deleted that held the last copy of a write.

## The first design, and why it kept failing

The first design only withheld steps, on hints. A copy exited if it found its original, a peer declined a copy while it heard the original, and an original believed that
it was ousted only from a peer that it knew or that answered at its usual address. Each review found another way round, and each got a patch. After the third, four ways were still known:

- A recovered backup that arrived while its own original was down was admitted, and brought its word that the other stores were gone.
- A node that had joined one side since the copy was made was refused by nobody, and carried one side's news to the other.
- A new store in a copy's folder passed on the tenures of the other copies.
- A store that was ousted, and damaged before it heard so, was deleted like any damaged one.

The first three have one cause. The rules judged the *messenger*, and only when it spoke of the listener. But whoever is admitted brings its whole roster, and its descriptors, so the harm lay in
what it knew. The fourth has another: a folder was deletable unless something had thought of a reason to hold it.

## The options

They were weighed by argument, and only the last was built.

| option | what is wrong with it |
| --- | --- |
| A copy takes the tenure only once a peer has answered. | Copies of a whole cluster answer each other. They must, or no cluster could start after a power cut. |
| An original that is still running takes the tenure back. | It may have been cut off for days, and peers have written down that its incarnation has ended. |
| A restarted store passes on nothing from its folder. | New nodes would never hear who is gone, and a recovered backup's ranges would still outrank the real ones. |
| A fork draws a new history when it first commits. | From inside, that moment is the same as the end of a power cut. |
| A copy that is shown to be old joins as a new store. | One restored disk and one reboot would then stop a cluster of three, which R19 gets through. |
| Believe an ending only if it is seen at the store's address. | On Kubernetes every address changes with every restart. |
| **Vet each new process by all the endings that it brings.** | It costs one more connection for each new incarnation, and an old copy is recognized only by a node that has heard of its store since. |

The count of syncs is what turned a hint into evidence. It is one-sided: a lower count proves a copy, and an equal one proves nothing. A plain reboot can never look old, since a count is gossiped only
once it is durable. The version of a store's facts would have needed no help from the store, but it is saved late, so every power cut would have looked like a fork.

The check for addresses went, and so did three special cases of holding a folder. The simulator runs the vetting too, as if no original ever answered.

## Clients

The fifth review started a recovered backup at its dead original's address. The cluster kept it out, but a client went there, took its routes for newer, and read old values.
A lineage does not settle that, since clients must follow a real recovery. A client now asks another
node whether the process that it has just met was admitted. That covers every fork, and costs a round trip only where a node has restarted since the client last heard of it.

## A recovery begins a lineage

Ten of twelve findings in two reviews began with `seam range recover` on a folder that was started apart from its cluster. Each added a clause to the vetting, and more ways were known from reading.
Vetting is evidence, and has gaps. But a recovery is an explicit act in which every survivor takes part, so it can give them something that no other node has: a lineage.
Nodes of different lineages do not mix, and one that meets a later lineage only stops. The vetting now decides just whether it stops, so a gap costs time.

| option | what is wrong with it |
| --- | --- |
| Draw a new history. | Histories have no order. By that a store may be a step behind its folder after a crash, and old stores know to stop. |
| Change the lineage of a running process. | Every connection, the failure detector's key and news on its way would need care. A restart of the store needs none, and costs about a second. |
| Tell the survivors in one round. | One that the command had not reached yet would take itself for left behind. So all are invited first. |
| Set a store that was left behind aside, and let it rejoin. | After a stray recovery the originals would join the copy, which is the harm to be prevented. The price is that an operator must empty the lost nodes' folders. |
| A lineage for each forced removal too. | Every store would have to be up, and would restart. |

So a forced removal among copies, and a recovery with nothing to rebuild, are still kept out by evidence alone, and no clause of the vetting could be removed. Both need copies of a majority of every range.

The first test of the clients failed: a connection outlives the restart of its node's store, so the client never saw the new lineage. The node now ends such connections.

## Wrong guesses

- The simulator first let originals refute their copies. A refuted copy then ran for ever, since the simulator does not model its exit, and one seed in fifty never settled.
- An original that had saved none of its peers' tenures could know no heir, and so never believed that it was ousted: 6 seeds of about 5,000. Such a process now believes a stranger.
- At first no stranger was believed when it said that the listener was gone. A store that had been killed before it saved its peers' tenures then knew nobody, and never found out. An operator's word now
  counts unless it comes with an old copy. A node's word that it set the store aside is the one that a running store disproves.
- Each store used to note how many recoveries it had seen, so that one which was damaged after the last could still be deleted. But if a rebuilt range is wholly lost, the next recovery can arrive at the same
  count. So a range that was ever rebuilt releases nothing.

## What it costs

- A whole cluster of four or more that is restored from backups made at different times may split in two: the node with the latest backup keeps out three that have already met. Copy all the folders while the cluster is stopped.
- A store that was restored, or has lost `PEERS`, looks like an old copy from then on to any node with older knowledge. So a disk that is restored after each of its peers has been through that, or been replaced,
  may find no heir to believe. It logs a warning and stays out until its folder is emptied.
- A node that has missed more than 16 reboots of every peer that it knows, and the end of some store, believes none of them. It stays out until its folder is emptied. An exception
  for high tenures used to cover this, but a backup that is restarted often enough gets one too.
- A damaged store whose folder has also lost `PEERS` or `CLUSTER` waits for an operator to delete it.
- An ousted original whose peers have all been restored or replaced never believes them. It has no part in the cluster, and logs a warning or exits.
