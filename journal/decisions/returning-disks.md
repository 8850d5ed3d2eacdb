# A disk that has forgotten

> The rule stands. An operator can [no longer override it](lost-majority.md), and it has been [extended to five replicas](five-replicas.md).

A store that cannot prove its disk current draws a new incarnation, and each of its ranges records that in its log. Until
then its votes and acknowledgements count only when all three voters take part. Voters change only through joint configurations,
because the rule is unsafe without them.

## The problem

A node restored from an old copy of its disk has forgotten votes and acknowledgements. With a lagging third replica it
forms a majority that lacks acknowledged writes. etcd 3.7.4 loses them this way, or panics on the first heartbeat.

The evidence can only be off the disk: at the other voters, or in the machine's memory. The sync counter is the second, and
makes a restart of the process free. This page is about what happens when there is no counter.

## The first rule, and how it failed

Until 89fcf31 a restarted replica stayed out of Raft until every other voter had told it its term and last entry. It took the highest
term with its vote spent, and would not vote for a log behind the furthest one. That held through 200,000 seeds, and a review
then broke it twice. Both times the replica asked the wrong stores, since it had only its own old memory to say who the voters were.

- The range had left B and come back to it. B's new, empty replica answered in place of its tombstone, and the restored A
  elected a leader with the long-absent C (`bug_restored_disk_meets_stale_voter`).
- A voter's promotion was in a log but not known to be committed, so it was not asked. Going from two voters to three lost a
  write (`bug_third_voter_forgotten`), and from three to four gave two leaders in a term.

It also waited for ever for a store that had been retired, and every special case had needed another: a floor that had to be
reviewed, exemptions for replicas born later, a range that was merged away.

## The options

| | why not |
| --- | --- |
| Patch both holes | In a model the patched rule still elects two leaders: a voter that does not know of its removal keeps a vote that the restored disk has forgotten. |
| No vote until a leader has caught the replica up | After a total power cut nobody could vote. |
| A counter that peers remember for each store | To survive a power cut it must be durable at the peers, and an old copy cannot know which peers hold it. Every reboot would wait for the whole cluster. |
| Retire the store and refill it | A reboot would copy a whole disk, and a total power cut would lose everything. |
| **Record the incarnation in the log** | Chosen. It asks nothing of the restarted replica's memory: the burden is on whoever counts its word. |

The chosen rule removed the questions, the floors and the state in which a replica runs no Raft. It added a pure package of
150 lines, and the code that holds words back from the library.

## Choices within the rule

- **The library is not changed.** Votes are held back until they are enough, and then all stepped. An acknowledgement that does not
  count in full is passed on only up to what is committed by the rule, or the last entry of earlier terms. That keeps the library's flow control going.
- **Incarnations are in the replicated state, not the descriptor.** A record then leaves the generation alone, applies in a
  frozen range, and is not gossiped. A reboot of a node with 8,000 replicas changes nothing in the directory.
- **The leader records what it hears from the store**, not from the replica. A store's heartbeat is enough to wake all its
  sleeping ranges, and a learner is recorded while its snapshot is still on the way.
- **An incarnation stops counting when its replacement is logged**, not applied. Otherwise a copied folder and its original can
  each make a majority with a different voter. An incarnation may be recorded again later; the model found that safe.
- **Current reads take only words that count in full.** Whenever a wide quorum is there, the record commits within a round trip,
  so a second way to confirm a read would buy nothing.
- **A survey takes answers only from stores that know of the same stores.** The first rule waited three seconds for gossip to name
  them, which was a guess. That wait is left only for a store that knows of no other.

## What it costs

After B reboots, nothing commits until the third voter has logged the record. Before, its answer was enough. If it is far
behind, the range waits for its snapshot, so snapshots for voters go first. [The model's page](recovery-model.md) says why its
answer alone was not made enough.

A move takes four entries where it took three.

Three machines with 8,001 ranges and 2 million accounts all lost power under load, and lost their sync counters. Every range had
recorded all three restarts 2.2 s after the processes started, on 8 cores each, and 3.0 s on 2 cores (one run of each).

## Mistakes on the way

- Only merges and changes of members named the entry that made their generation. A survey would then have failed for ever on a split
  that only a lost leader had known to be committed. The model showed it before the code ran.
- A survey was dropped as needless whenever the acknowledgements in hand looked like a quorum, and they included an old one from the
  store that was gone. Five of the first 400 seeds never recovered.
- The list of stores that a range waits for was part of the published view, and applying a record changed it. So a view was
  published in the middle of applying, before the engine had the data. One seed in 600 crashed on it, by luck: it could as well have
  answered wrongly. The list is no longer in the view.
- Reading the code against the model found two more. A store answered a survey from what it had applied, though its log had
  committed a newer descriptor, as it often has just after a restart. And a leader that lacked only the news that a record was
  committed kept its term for ever, since only a replica with no leader hears such news.

## Why 200,000 seeds had missed it

Every simulated cluster began with three to five nodes and never had fewer, and faults were drawn one at a time. These bugs need
a copy taken just as one node stops, changes of members, and then the copy and that node brought back with the others away.
The fault `rewind` does just that, and clusters now begin with one to seven nodes.

With that simulator on the code of 89fcf31, 10 of the first 800 seeds fork a range. Seven of them pass once logged promotions are
asked too, so the second hole takes about 115 seeds. The first is rarer. With the second patched, seed 827 was the only one of
1,700 that fails and is cured by answering from the tombstone; it also fails with nothing patched.

## What the sync counter does not cover

A virtual machine that is restored together with its memory has a counter that matches its disk. So does a folder that is left behind, or an image of it, if it is started on its
machine, without a reboot, after a copy has run on another. [A copy of its files no longer passes](../bugs/bug-copy-passed-the-sync-counter.md). [irreversible-steps.md](irreversible-steps.md) says what peers can tell of these.

A run without the counter deletes the one that the last run kept, if it can see that folder. One that cannot, such as a
container without the mount, counts as another machine.
