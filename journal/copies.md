# When may a copy replace its original?

A copy of a store replaces the original only through a peer that no longer hears the original, and whose word the original has reason to take.
A copy of a whole cluster therefore stays apart from it, and a single copy that finds its original exits. Data that was kept is deleted by itself only in the
plain case: a damaged store, in no dispute, whose ranges were never rebuilt.

The rules as they stand are in [docs/irreversible-steps.md](../docs/irreversible-steps.md#shutting-a-process-out).

## The problem

The [tenure](identity.md) leaves exactly one of two processes, and that is the later. It may well have the older data. All that protected the original was one
question at start-up, which waited half a second. Three tests, with nodes in one process, started backups behind proxies that were cut and later healed. With
one sound backup, with one damaged backup, and with backups of all three nodes, an original was set aside each time.

## The options

They were weighed by argument, and only the last was built.

| option | what is wrong with it |
| --- | --- |
| A copy takes the tenure only once a peer has answered. | Copies of a whole cluster answer each other. They must, or no cluster could be restored, or start after a power cut. |
| An original that is still running takes the tenure back. | It may have been cut off for days, and peers have written down that its incarnation has ended. |
| The copy sets its store aside when a peer still hears the original. | That peer may be cut off together with the original, and both processes would then end. |
| **Only withhold steps.** The copy exits, a peer declines to admit it, and the original declines to believe a stranger. | Two clusters may run side by side until an operator stops one. |

Each of the three rules only delays or refuses, so a hint is good enough for it, and the tenure's guarantee is as it was. They run in `Membership`, and not in the simulator,
which goes on admitting copies at once. That is the harder case for the ranges, but it means that no random run tries the rules themselves.

A node that crashes, reboots and returns at another address now waits until its peers' failure detectors have given up on the old one.

## What is kept

Each store used to note how many recoveries it had seen, so that one which was damaged after the last could still be deleted. But the count comes from generations,
and if a rebuilt range is wholly lost, the next recovery can arrive at the same count. A clock in the generation would have mended that on a hint. The count is gone
instead: a range that was ever rebuilt releases nothing. Recoveries are rare and have an operator at hand, who now also deletes damaged stores from then on.

A recovery still prefers an old sound replica to a new diverged one, since neither choice is always right. It now has the others saved first.

## What remains

- A node that joined one side after the copy was made is refused by nobody that has not heard of it, and can carry one side's news to the other. This was found by reading.
- Copies that first meet the cluster while their originals are down are restored disks, as far as anyone can tell.
- An ousted original whose peers have all both rebooted and moved never believes them. It has no part in the cluster, and logs a warning or exits.
- A store that is damaged within three seconds of a dispute's start may not have marked itself yet.
- The rule that a peer waits while it hears the original has only a test of its own condition. Without it, the copy of a whole cluster still stayed apart in the one run of 20 s after a reboot.
