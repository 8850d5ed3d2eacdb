# A disk that has forgotten

## The problem

A node restored from an old copy of its disk has forgotten votes and acknowledgements. With a lagging third replica it
forms a majority that lacks acknowledged writes. etcd 3.7.4 loses them this way, or panics on the first heartbeat.

The evidence can only be off the disk: at the other voters, or in the machine's memory. R19 uses both.

## Retire the store, or move to a later term

The first design retired the whole store when a leader's record of what a replica had matched was not in that replica's
log: wipe it, and rejoin under a new ID. The reason is that Raft never lowers that record within a term.

But it does forget it between terms. So the replica takes a term one past the leader's. The leader's stale heartbeats are
then dropped unread, the answer deposes it, and the next leader probes the replica's log from scratch. What the replica
forgot is protected as it is in any other case, by the floor below which it will not vote.

That costs one election in each range that was written since the copy was made, and nothing in the others. Retiring would
copy the whole disk again, and leave every range on it with two replicas meanwhile, including those for which the old copy
was perfectly good.

## Replicas that are created later

A replica made after the restart may have existed in the forgotten future, so it must ask too. Taken literally, that binds
a store for ever: months after a reboot, no split's right half could start while its third store was down. Two cases are
exempt, because they are provably new:

- a split whose entry lies beyond the left half's floor, since no voter had it when they were asked;
- a member whose descriptor records the store's present *life*, a random ID that changes at every unproven restart.

## A trap

A voter that has no replica answers all the same. If it has applied a merge, "I have nothing" would let an old disk from
before the Freeze join a lagging third replica, and the two would serve a range that no longer exists. So a grave keeps the
descriptor that ended the replica, the answer carries it, and a replica whose range was merged away never starts again.

## What the witness does not cover

A disk that is moved to another machine and run there, while an older copy is later started on the first machine without a
reboot, matches that machine's counter. So does a virtual machine restored together with its memory. Delete the store's
file in `/dev/shm`, or reboot, before starting a copy in either case.

A run without the witness deletes the counter that the last run kept, if it can see that folder. One that cannot, such as a
container without the mount, counts as another machine.
