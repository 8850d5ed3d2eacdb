# Farewells, and dropping a dead voter early

Both are built, as R46 and R45. This entry has the two designs, what their models say, and [what building them changed](#as-built).

## The problem

A reboot loses the sync counter, so the store draws a new incarnation, and its ranges must record that without trusting it (R19).
If another of three voters is dead, they cannot. Among nine nodes, a clean reboot during a dead node's refill stopped 9 of 9 shared ranges.
A death during a reboot stopped 17 of 17. Only a salvage ends such a stop, though no disk was old.

## Farewells: the rules

A store that stops cleanly leaves a token with each of a few peers, its *keepers*. The one start that takes a majority of the tokens goes on in the old incarnation.
To the ranges it is then a process that was paused. The names in brackets are those of the [model](../../internal/testing/model/farewell/protocol_test.go).

**To stop:**

1. Fall silent in every range, and sync. Never speak again in this process, even if a later step fails (`silentFirst`). From now on, draw no token for another store (`stoppingDrawsNone`).
2. Ask the keepers for tokens. If none answers, exit as today, with the sync counter intact.
3. Blank the sync counter (`counterGoesFirst`).
4. Write and sync the farewell, and exit. It lists each keeper that answered, with its token. It also names the incarnation and the log's last sync (`namesLastSync`).

**To start:**

1. If the sync counter proves the disk, resume as today. Otherwise, if there is no farewell or the log ends before the sync that it names, draw a new incarnation.
2. Draw a random name for this start, and keep it only in memory (`freshName`). Ask each keeper for its token under that name, as often as need be. Heed only a grant to that name (`grantNamesStart`).
3. Say nothing in any range (`silentUntilTaken`) until a majority of the listed keepers have granted (`takesMajority`). Then erase the farewell, set the counter, and resume.
4. A start may give up at any time. It then draws a new incarnation (`doubtDrawsAnew`), and erases the farewell in the same write (`eraseWhenDrawing`).

**A keeper** has one record for each store: a token, and the name of its taker.

1. It draws the token itself, at random, for each request, and replaces the record (`keeperDraws`).
2. It grants only that token (`tokenMatches`), to the first name that asks (`oneTaker`), and again to the same name (`grantAgain`).
3. It replies only once the record is synced (`grantAfterSync`). **That sync must raise its own sync counter**, as a vote does, so the record belongs in the log and not in the engine.
4. It grants nothing while its own start is undecided (`keeperIsCurrent`), and forgets every record when it draws a new incarnation (`keeperForgets`).

So a keeper needs no consensus. One that is restored draws a new incarnation and refuses, and a refusal is always safe.

**Which keepers.** Safety holds for any choice. The rest of this paragraph is advice that follows from the table below.
Take three if three answer. If only one peer is left alive, take that one.
In a healthy cluster of three, leave no farewell: two keepers must both survive, so they add nothing to a wide quorum, and they cost a mere restart its counter.

## What can and cannot be had

| case | does the store keep its incarnation? | states |
| --- | --- | --- |
| Four nodes. One reboots, and any other dies at any time. | yes | 332 |
| Four nodes. A rolling reboot, and any one dies at any time. | yes | 103,457 |
| Three nodes. One is dead already, and the others reboot in turn. | yes | 167 |
| Four nodes. One is dead, and the rest restart their processes in any order or together. | yes | 20,556 |
| A sole keeper's process crashes at any time. | yes | 134 |
| Three nodes and one keeper. The other peer dies during the reboot. | yes | 280 |
| Three nodes. A keeper dies while the store is away. | **no**, even if only its process restarted | |
| All nodes reboot together. | **no**: the last to stop finds no keeper, and then forgets the others' tokens | |
| A power cut, or a crash between steps 3 and 4 of the stop. | **no** | |

**Three nodes cannot have it both ways.** Suppose that B could go on with A alone, and also with C alone. One image could then be started once beside each, and neither peer could tell.
That holds for any protocol, and the model shows it for this one. So a death *during* a reboot can be survived for one chosen peer at most.

A stop that leaves a farewell gives up its counter. That is the price: a restart that needed nobody now needs a majority of its keepers.

## Options, and wrong guesses

- **One token in the first range** was the first design. It is safe while that range is, even for one of its voters (195,688 states), and it serves a bystander through any one death. It lost for three reasons.
  A silent store cannot vote, so one of three voters beside a dead one can leave no token. That is every reboot in a cluster of three, in the very case that matters.
  While the range has no quorum, no store can return. And if the whole range is rolled back, a used token revives, and two processes share an incarnation in ranges that were never restored.
- **Keep the counter as well**, so that a restart need not ask. This is unsafe. The restart leaves the token unused, and an image of the stop takes it later. One stop may leave only one proof.
- **The store chooses the token.** A late copy of its request then puts back a token that was taken.
- **Keepers hold tokens only in memory.** This was not modelled. It is simpler, but a restart of all processes would lose every token after the counters were given up.
- **Any one keeper suffices.** Two starts then take one token each.
- I expected a restart of all processes to deadlock the first range's design. It does not (1,354 states): those who stop last find no quorum, keep their counters, and return first.
  Keepers unwind in the same order, but only with `stoppingDrawsNone`. Without it, two stores that stop together wait for each other.

## The model of farewells

It is [a package of its own](../../internal/testing/model/farewell/doc.go), without Raft. It checks that one process at most speaks in an incarnation, and that its disk has all that was said in it.
The [model of returning disks](recovery-model.md) shows that this is enough: a restart in the same incarnation is safe there, and serves beside a dead voter.
An image may be taken between any two steps, and be restored in place, where the counter may survive, or be started on another machine. A crash may come between any two steps.
A request or a grant may be lost, late or repeated.

| search, with every rule in | states |
| --- | --- |
| one keeper: two stops, a crash, an image (perhaps torn), a held message | 159,856 |
| three keepers: a stop, a crash, an image | 36,013 |
| the store and its keeper are both restored | 10,370 |
| two stores keep for each other, and both are restored | 498,077 |
| long: the first, with two crashes and two uses of the image | 7,917,691 |
| long: three keepers, with a held message; with one restored; with two stops | 411,021; 140,617; 136,337 |

Each of the 17 rules is left out in turn, and each mistake is caught: 15 break safety, and `grantAgain` and `stoppingDrawsNone` leave a store waiting.
The default run takes 8 s of CPU, and the long searches take another minute and several gigabytes.

**Not modelled:**

- The two models are joined by argument, and no search runs both. The simulator runs the real code of both.
- A start that gives up leaves its tokens unused, so an image of the stop may take them later, after the next incarnation has run. That is a paused original beside its clone.
  The other model searches this for three voters, but has no room for five voters and a clone. So a keeper also refuses a store that it has heard to be in another incarnation.
- How long a start waits before it gives up. To give up beside a dead voter stops the ranges, so it should wait long for silent keepers, and not at all once a majority is impossible.
- A late request for a token replaces a good one. That is searched for safety, but it can cost a store its farewell.
- An image whose engine is older than its log, a damaged disk, a snapshot of a machine's memory, two random numbers that are equal, and peers of an older version.

## Dropping a dead voter early

A range of three drops a voter that is dead but not gone, through a joint configuration, and keeps it as a learner. Both survivors then hold every commit, and together they are a wide quorum.
R19 needs no change. [The scenarios](../../internal/testing/model/recovery/earlydrop_test.go) let the dropped store speak at any time.

| search | states |
| --- | --- |
| safe with any one store restored, during the drop; after it | 70,345; 33,762 |
| safe with a survivor cloned | 294,310 |
| safe with a restore while the learner is promoted again | 51,823 |
| long: a restore with a write and a record; with two elections | 2,027,849; 1,456,616 |
| long: two storms of 20,000 walks, in steps | 1,065,303; 1,044,821 |
| the survivors alone serve after two reboots; after a power cut | 91,214; 14,231 |

If votes and acknowledgements are not weighed, the dropped voter and a restored survivor lose an entry. So the drop does rest on R19.

**It protects only once it is over, and durably so.** A reboot in the joint configuration stops the range, since the outgoing half still needs the dead voter.
So does a leader's power cut just after it applied the end of the change, if it loses its commit index and the other survivor has not heard. Both are then back in the joint configuration.
One more entry on both survivors closes that window. The builder should append one, and say that a node may go only after that.

### The price

Suppose that C was only cut off, and returns, and A or B dies. Without the drop the range goes on. With it the range stops, even if C has caught up as a learner.
It is out of danger once C is a voter again, so promotion should be prompt. The model has no time or zones, so it says nothing of when to drop, or of sparing a zone that falls silent together.
Nor was the drop searched during a split or a merge, or from five voters.

The price is in the nature of the drop. If A and a rebooted B may commit without C, then B and C must not commit without A: an old disk of B would join the first pair and lose what the second had written.
Only the word that A is gone could help. B has every commit, so it could then go on alone if it counts in full and a survey passes. That is a new kind of quorum, which the reads, the high-water marks and the forced removal would all have to know. It is not modelled.

## As built

**The keeper's record is in the engine after all.** The log has no place for one. The keeper syncs the engine, and then syncs an empty frame of the log, whose stamp vouches for the engine (R21).
So a disk without the record is either short of the sync counter or damaged.

**The tokens travel by gRPC, outside membership.** A start must decide its incarnation before the store opens, and membership needs the incarnation to introduce itself.
The cost is that a waiting node can only try the addresses in its farewell. If its own has changed, the others' may have too, so it then waits for 10 s and not for `node.dead-after`.

**A sole keeper is dangerous in a full stop.** The first rule was the model's advice: one keeper whenever only one peer answers. But in a cluster that stops node by node, the last but one then depends on the last,
and every earlier node on those two. The loss of one disk would have cost all of them their incarnations, where the sync counters had cost nothing. Now a sole keeper is taken only if a fellow voter is lost and no peer has just stopped cleanly.
So the last three keep their counters, and by induction any one node may fail to return. What is left: in a cluster of three or four, a node that stops cleanly and never returns protects nobody's reboot until it is dead.

**The blank counter keeps its count.** Otherwise a clean stop would erase the machine's evidence against an older copy.

**The dropped voter had to stay.** The trial removed it. A node that is away for ten minutes is far commoner than one that dies, and would have been copied whole, for hours, with its ranges on two voters.
As a reserve it is promoted within a second or two of its return. A range that must split gives its reserve up, since a learner holds up a split.
The entry that makes it a reserve is the "one more entry" that the model asked for.

**The drop takes no digests.** Any other change of voters first runs a consistency check. For a terabyte that is over half an hour of CPU, in which the drop would protect nothing.
It asks only for the survivors' sources, and does not drop if one is a copy of the other. A difference between them is then found after the repair and not before it, so it ends in a dispute that the dead node can no longer settle.

**A range with nowhere to go keeps its voter.** Nothing would end the time on two voters, and farewells cover its planned reboots.

**A zone is spared if over two thirds of its machines are silent, and at least two.** "All of them" would rebuild a large zone for one survivor, and would declare the rest dead as soon as the first returned.
The wait is a multiple of `node.dead-after` and not a setting of its own, so that whoever shortens the one shortens both.

## Measured

Nine nodes ran as processes, with a low `snapshot.rate`. Each figure is one run, and counts the shared ranges that stopped. [The manual](../../docs/failures.md#a-second-machine-fails) has the rest.

| case | 0.3 | farewells alone | both |
| --- | --- | --- | --- |
| a clean reboot during the refill | 9 of 9 | | 0 of 11 |
| a death during a clean reboot | 17 of 17 | | 0 of 8 |
| a power cut during the refill | | 7 of 7 | 0 of 7 |
| a fellow is destroyed while the first is away, and that returns | | 0 of 9 | 4 of 4 |

The second row owes nothing to the drop, since the first node was not yet dead. In the simulator, 3 of the first 400 seeds met the price in a rehearsal, and a salvage kept every write in each.
In 200 seeds with clean stops, 1,723 farewells were left. With the rehearsals' copies, 1,563 were taken, and 472 refused or given up. One seed failed, because the new fault put an image on a machine whose folder had been swapped.

Which way is better depends on rates that nobody has measured here. Among 300 servers with nine deaths a year, refills of four hours and one crash a server, the drop saves a salvage about every 60 to 120 years.
If each server is also away for an hour once a year, it costs one about every 240. That is why it has a setting.

## A full stop, and a zone that does not return

Six nodes stopped zone by zone, and two zones started again. Three of those four nodes drew new incarnations, since two of their three keepers were in the missing zone. Release 0.3 had kept its counters.

No choice of keepers mends that by itself. The last node of the first zone has only two zones to choose from, and cannot tell a full stop from the reboot of its zone. Either zone alone cannot be enough, or two starts could take one each.

**But the two starts are not alike.** One of them is on the machine of the stop, beside the counter that the stop blanked, and there is only one such counter. That start needs only so many tokens that the rest are no majority.
With four keepers, two in each zone, a reboot needs three, and outlasts any one node. A restart needs two, and outlasts either zone.

| rule | without it, in the model |
| --- | --- |
| Half of the keepers suffice at home (`halfAtHome`). | A restart waits for a keeper that is lost. |
| Only beside the blank counter (`homeIsMarked`). | Two processes share an incarnation. |
| And only that of this very stop (`markNamesStop`). | An image of an earlier stop takes the half that its own start left. |

With every rule in, two keepers are safe in 286,866 states. [Four have since been searched too](../reviews/attack-on-the-name-of-a-stop.md). The counter tells stops apart by its count, so a run that has made no sync makes one before it stops.

A node takes three keepers if no other zone or machine has two of them, and otherwise four if none has three. If it can have neither, and a peer outside its own zone has stopped cleanly, it keeps its counter.
The first version asked for a whole third zone to have stopped. A test of 2,400 random orders refuted that at once: zones need not stop one after another.

**The price** falls on a node that reboots together with its whole zone. With three keepers it outlasted the loss of one of the other two zones, and with four it outlasts neither.

**What is left** is the limit of three nodes in another form. With two zones, or with a third that has a single node, some node has most of its possible keepers in one zone, and is the first to stop.

## Why three nodes cannot do better

C has stopped cleanly, and B stops next. If B is to reboot and go on with A alone, it must leave a token with A and give up its counter. If this is a full stop and A never returns, B must go on with C alone, by its counter.
It cannot have both: B could go on beside C, and an image of its stop then beside A. Only the operator knows which is meant, and `seam node may-stop` refuses the first.

**This was claimed for four nodes too, and wrongly.** There B has two peers left, and since half suffice at home, it can take both as keepers. A reboot then needs the two, and a restart either one, so no full stop is the worse for it.
It now does so beside a fellow that is away, unless the two share another zone or machine. The model had already searched two keepers.

**A power cut beside a dead node** is a choice, and no impossibility. While B is silent, A may only be cut off, and commit with it. If B then returns on an old disk, C sees just what it sees after an honest reboot.
So they may go on only if A was dropped beforehand, and three nodes could do that. They do not until a successor has joined, since two live nodes of three would then no longer always serve. With an empty disk in A's place, a power cut during the refill stopped nothing.

## Can the early drop's price be removed?

After an early drop the voters are A and B, and B is lost. The idea was that A goes on alone once B is declared gone, if A counts in full and a survey passes. [The model](../../internal/testing/model/recovery/earlydrop_test.go) refutes it in two ways, each with a single old disk.

| schedule | states |
| --- | --- |
| A commits alone. It is then restored, and B turns up after all. Neither has heard that B is gone, and they are a wide quorum. Without the idea, the same bounds are safe in 3,408,116 states. | 105,341 |
| A is paused, and a copy of it commits beside B. B is lost, A wakes, and still counts in full in its own eyes. | 165,160 |

Both have the cause that was known: A and B may commit though one of them is unproven, and nobody else hears of that. So any remedy needs a third store in both quorums. Two were argued, and neither is built.

- **A bystander.** A quorum of the two that needs an unproven word must first be noted by some other store, and the lone survivor must hear from every store. That still needs the operator, and a mark in the descriptor that outlasts splits.
- **A witness.** The successor votes from the start, with a log and no data. The range then never has two voters, and needs neither the drop nor an operator. This is the better design, and a new kind of replica.

So the price stays, and `node.drop-after` chooses between the two risks. In three runs each under load, the drop took the ranges that a power cut stopped from 22 of 22 to 0 of 20, and those that a second loss stopped from 0 of 18 to 23 of 23.

**The simulator's excuse now lapses** once the range has had five calm seconds in which to get a third voter. In 400 seeds, 15 ranges were still short after half a second of such calm, 4 after 1.5 s, and one after 2 s. That one, in a rehearsal, was still short at 5 s, and was not traced. No seed needed the lapsed excuse.

Not to drop a node that had stopped cleanly would narrow the window itself, since that one is likely to return. It was not built: a power cut is some thirty times as likely as a death, and would then stop ranges for as long as the repair took.
