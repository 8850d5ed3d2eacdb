# A model of the rule for returning disks

The rule for a store that comes back with an old disk (R19 in [the architecture](../../docs/architecture.md)) is kept as an
executable model, in `internal/testing/model/recovery`. A search visits every state of a few small clusters that split, merge and change
members while disks are restored, cloned and lost. Each guard is also taken out in turn, and a test requires the search to break then.

## The problem

The rule before this one passed 200,000 seeds of the simulator and still lost acknowledged writes. Its failures need a dozen
steps in one order, around a change of members, and random schedules seldom take them. A first model of the new rule covered one
range. That it also held through splits and merges was only argued, and it never let two copies of one folder run at once.

## Terms

An **incarnation** is a random ID that a store draws whenever it cannot prove its disk current, and a **record** is a log entry that
names a member's. A **word** is a vote, an acknowledgement or the confirmation of a read. It is **full** if whoever counts it has
applied the record of the sender's incarnation, and has logged no other. A **half** is a set of voters; a joint configuration has
two. A **wide quorum** shares two stores with every majority: both of two voters, all of three, or three of four. A store is **gone**
once it is proved never to return. A **survey** asks every store that is not gone for a newer descriptor. A store is **restored**
when an old copy replaces its folder, and **cloned** when a copy runs beside the original. Stores are A to E, and A leads at first.
L and R are two neighboring ranges. [The architecture](../../docs/architecture.md) explains R7 to R15.

## What is checked

In every state:

- No term has two leaders, no committed entry changes, and no commit index passes the end of its log.
- No store holds a key twice, L is wide only while R is frozen, and no store applies a merge without its frozen R.
- No leader could confirm a current read while it lacks a committed entry, be that a write, a split or a Freeze.
- The stores that are not gone can serve every key again, both as they are and **after all lose power**. So a power cut is tried
  at every step of every split, merge and change of members. Where a scenario allows, they must also do so with a removed store
  switched off, and with any one store away once the others' restarts are recorded. The check builds such a run from the model's
  own steps, and assumes that leaders have truncated all that they have applied.

`go test ./internal/testing/model/recovery` takes about 10 s on two cores, and prints every schedule below with `-v`. `make model` adds
the long searches.

## Bounds and results

None of these broke anything. Each number is the most that may happen in a run. Changes of members follow a fixed plan, which
may stop anywhere. A swap replaces one voter of three through a joint configuration. *Fine steps* add appends that stop short,
heartbeats, and the loss of commit indexes in the power cut. A restore is to any earlier moment, or to before the store held any range.

| Search | Bounds | States |
|---|---|--:|
| Three voters | a restore; 1 election, 1 write, 1 record | 48,977 |
| | the same in fine steps | 430,467 |
| | a restore; 3 elections, 1 record | 710,319 |
| | a restore; 2 elections, 1 late message | 554,530 |
| | two restores in turn; 1 election, 1 write, 2 records | 480,837 |
| | the same, the second as soon as the first has caught up (safety only) | 493,640 |
| Four voters | a restore; 2 elections, 1 record | 864,741 |
| A clone | of a follower; 1 election, 1 write, 1 record | 75,032 |
| | of a follower; 2 elections, 1 write, 2 records | 15,449,937 |
| | of a follower; 1 election, 1 write, 3 records, back and forth | 2,468,707 |
| | of the leader; 1 election, 2 records, 1 late message | 876,534 |
| | a power cut, 1 election, 2 records | 271,659 |
| | during a swap; 1 election, 1 record (safety only) | 5,112,728 |
| Members | a swap of the leader; 1 gone, 1 write | 11,876 |
| | a swap of the leader; a restore, 1 gone, 1 election | 3,040,965 |
| | a swap in fine steps; a restore, 1 election | 4,936,221 |
| | a swap; a restore, 1 gone that keeps running, 1 election | 4,081,741 |
| | a second swap, on five stores; a restore, 1 gone, 1 election | 6,204,659 |
| | one voter grows to three; a restore, 1 election, 3 records | 288,673 |
| A split | a restore, 1 gone, 2 snapshots in place of entries | 5,057 |
| | a restore, 2 elections | 14,372,273 |
| | a clone, 1 election, 1 record | 3,702,197 |
| | a swap in L; 1 gone, 1 election | 5,967,059 |
| | then a merge; a restore, 1 gone, 1 election, 1 snapshot | 2,400,957 |
| A merge | that may abort; a restore, 1 gone, 1 snapshot | 511,739 |
| | that may abort; 1 gone, 1 election | 777,330 |
| | a restore, 1 election, 1 record, 1 snapshot | 4,884,284 |
| | from the Freeze on; a clone, 1 election, 1 record | 1,476,353 |
| | in fine steps; a restore, 1 gone, 1 record, 1 snapshot | 495,492 |
| | a swap in L; a restore, 1 gone, 1 record | 237,897 |

That is 30 searches and 81 million states. Many name the one or two stores that may be restored or lost; `rule_test.go` has each in full.

Ten random storms go beyond those bounds, with up to 7 elections, 2 restores, 6 records and 6 late messages, and mix splits,
merges, clones and moves. 20,000 walks of each (15 million steps) found nothing. Their silence is worth much less: at 600 walks
each, they missed at least 20 of the guards below when those were taken out.

## What breaks without each guard

Most of these searches take milliseconds. The deeper ones begin after a scripted opening. The test also plays each schedule with
the guard back in, and requires it to do no harm.

| Guard taken out | Schedule |
|---|---|
| **Counting** | |
| An unrecorded vote is not full | A and B commit a write. B is restored and elects C, which overwrites it. |
| Nor is an acknowledgement | B and C commit in term 2. B is restored, and helps the deposed A to commit another entry there. |
| Nor is the counter's own word | A and B commit a write. B is restored, and wins with C's vote. |
| That holds in the outgoing half | A is in the joint ABC/ABD, while B and C commit in term 2. B is restored. A, D and B commit another entry. |
| And in the incoming half | B and D have left that configuration, and commit in term 2. B is restored. A, C and B commit another entry. |
| A record counts once applied | B and C commit in term 2. B is restored. The deposed A logs its record, and confirms a stale read with it. |
| The old incarnation stops counting once the new is logged | A commits the record of B's clone. The original holds it, is elected by C and commits. A and the clone confirm a stale read. |
| A wide quorum needs no full word | After a power cut nobody can be elected. |
| A vote is never repeated | B wins term 2, is restored, asks A again and C too, and wins term 2 again. |
| A vote names the candidate's incarnation | B asks for A's vote with a write in its log, and is restored without it. The late vote makes its quorum wide. |
| A heartbeat commits only what that incarnation acknowledged | B acknowledges an entry, is restored and acknowledges less. A heartbeat commits past its log. |
| And names the incarnation | The same, with no second acknowledgement. |
| Tombstones | C elects B, is removed and collected. The deposed A creates it again, and confirms a stale read with it. |
| **Members** | |
| Voters change jointly | C joins A and B, and commits a write with A. A is restored. To B, which sees two voters, A and B look wide. |
| A voter leaves as a learner | A commits its own removal and is switched off. The rest, still joint, lose power and wait for it. |
| Only a recorded learner is promoted | D is promoted unrecorded, and the range cannot do without A or B. Nothing is lost. |
| No campaign before a committed change is applied | B still counts ABC when the voters are ABD, and is elected by C. A and D confirm a stale read. |
| An append makes the commit index durable | The same after B restarts, and a write of A's and D's is lost. |
| Votes carry the committed position | B knows that its record is committed, and C has the longer log. With A away, neither can win. |
| A descriptor commits the entry that made it | Only the removed C knows that its removal is committed. A is gone. B's survey finds C's descriptor for ever. |
| A leader that cannot commit steps down | A applies its own record. B holds it, is not told, and is elected by C. With C away, B never counts A. |
| The same, in a merge | A has applied a Commit and buried R. B leads and does not know it. The restored C cannot freeze, and B's snapshot is too old. |
| **Gone stores** | |
| A gone voter is excused | A is gone, and B and C lose power. They wait for ever. |
| But only after a survey | ABC becomes ACD while C is away. B is gone and A is restored. A and C revive ABC. |
| That began after the incarnations it covers | The same, with a survey that C made before. |
| That counts a change that is committed but not applied | The same, while D has yet to apply the change. |
| That asks by start key, not by range | R is merged away, and L moves to ACD. A and C revive R, of which D has never heard. |
| **Reads** | |
| The leader has applied an entry of its term | B wins, and does not know that A's write is committed. |
| And all that is committed | A has committed a change of members, and not applied it. |
| Only full words confirm | B and C commit in term 2. B is restored, and vouches for A. |
| The leader's own is no exception | B's clone leads, unrecorded, and A vouches for it. The original and C commit in a later term. |
| Both halves confirm | B and C, which know only ABC, commit in term 2. A and D are a majority of the incoming half. |
| **Splits** | |
| The right half takes L's records | R cannot start with one store away. Nothing is lost. |
| It keeps its term and vote (R11) | C votes in R, applies the split, and campaigns in that same term. |
| A store applies an open split rather than skip it (R12) | B and C both skip it by snapshots. A, the only store with an R, is gone. |
| R sends no snapshot before the split is settled (R12) | The empty C installs R, and A is gone. C refuses B's wide L, without which B commits nothing. |
| L keeps its members while the split is open (R12) | C skips the split, B is removed before it applies it, and A is gone. |
| **Merges** | |
| A Commit is logged only beside a frozen R (R8) | B applies a Commit before it knows that the Freeze is committed. |
| That R is pinned (R9) | L merges and moves off B. B collects its R, and then applies the Commit. |
| A merge keeps L's records | R has recorded B's clone. The Commit makes it full for A, while C still counts the original. |
| A record leaves the generation alone | A record follows the Freeze, and R no longer matches the Commit. |
| Both ranges have the same voters | C has no R, and can never log the Commit. After a power cut L needs it to. |
| L keeps its members while the merge is open | The same, with a voter that joined after Begin. |
| So does a frozen R | R changes after the Freeze, and no longer matches the Commit. |
| A snapshot subsumes only what is older (R15) | A late snapshot from before the split destroys C's R, which a power cut then needs. |
| And only if it covers its start key (R15) | R's snapshot destroys C's wide L, which a power cut then needs. |

**Six guards have no counterexample** within these bounds (a seventh is [the witnessed read's](witnessed-reads.md#the-model)), and `make model` checks that this stays so. They are kept because they
save time or cases in the code, and no promise rests on them as far as the model can tell.

- No split begins in a joint configuration, and no merge does. A right half would simply inherit both halves.
- A merge has no learners. A learner without an R would be stuck at the Commit until it got a snapshot.
- A record applies in a frozen range. Otherwise the range would need a wide quorum until it was thawed or merged.
- A split does not create a right half that was removed (R11). It would win nothing, and be collected again.
- A Commit that a store must refuse commits the Freeze in its R. A snapshot or R's own leader would get there too.

Two more things that looked dangerous are not. A leader may record any incarnation at any time, even one that was replaced, so
safety does not rest on stores refusing a superseded one (but see the limits below). And a follower may learn of a commit from a
descriptor, without a new term, and then acknowledge that index to a deposed leader, as the Raft library does unchecked. That
follower is outside the later leader's quorum, so the old leader still needs a true acknowledgement from inside it.

## What the model changed

- **Descriptors must commit entries.** The plan was to let votes alone carry the committed position. But the only store that knows
  of a commit may be a learner, or one that was removed. Nobody asks it for a vote, and yet it fails every survey.
- **A survey must count what is committed, not what is applied.** The first implementation answered from the applied descriptor,
  which is out of date while a store replays its log. That is just when surveys are sent.
- **A leader that cannot commit must step down**, or be told what is committed. The first implementation did so for a new
  descriptor, but not for a record.

One guess was wrong: that the reply which the library makes when it is told of a commit had to be dropped. It is the same
acknowledgement as the unchecked one above.

## Is the third voter's answer enough?

After B reboots, nothing commits until C too has taken B's record. C may need a snapshot first, or have a full disk. The
alternative is that C only *answers*, after B's restart, that it has seen no later term. The model has this as an option.

| The cluster | Result |
|---|---|
| Three voters that never change | It holds: 2,053,959 states, with a restore, 2 elections, 1 write and 1 record. |
| A swap | A committed entry is lost. C, which is leaving, campaigns and gets B's vote. B is restored. A finishes the swap, and commits B's record on B's acknowledgement and D's answer. Then D votes for C, since nothing in its log says not to. |
| A clone | A write is lost. C answers, and A commits with B's clone. The original B then elects C. |

Answers were counted here only while the leader had no change of members logged or under way. We had expected that to be enough
for the swap, and it took 4.9 million states to show otherwise. An answer says nothing of the votes that its giver will cast
later. The third voter would have to promise durably to refuse whoever may rest on the old incarnation, and holding the record
is that promise. The store therefore waits for the acknowledgement.

## What cannot be had

`limits_test.go` shows a lost write for each of these but the last two, which only stop a range.

- **Restored and gone stores that together are a majority** of either half of the newest configuration that any other store
  knows. Of three voters, that is two restored, or one restored and one gone. A restored sole voter is another case. A clone
  counts as restored. A store that merely rebooted does not count, however many do.
- **A second restore that comes too early.** It is safe once every replica that lists the first store has applied that store's
  record, or has been collected. While the members stay the same, it is enough that the first store has applied its own record in
  each range that lists it. Once a range has moved it is not: ABC becomes AD while C is away, B and then A are restored, and with
  C's stale replica they are a wide quorum. So restore a second store only when all stores are up and have caught up. The first
  store's own readiness is no proof, since it cannot know of the ranges that it has forgotten.
- **Any restore while a clone's original can still speak.** A and the clone commit a write, A is restored, and A, the original and
  C are a wide quorum. Only the stores' refusal of a superseded incarnation ends this, and the model leaves that out.
- Two of three voters cannot serve if one of them reboots while the third is away, until the third returns or is gone.
- A survey waits for every store that is not gone, members or not. So does a sole voter that reboots, and a range that needs a wide quorum while only one replica has its data.

## What the model omits

- It is a model of the rule, and shares no code with the store. The simulator tests the code.
- Two restores in turn are searched only with one range. With two, [a range that was merged away came back](../bugs/bug-forgotten-range-revived.md).
- There are two keys and two ranges, so a range is never split again after a merge, and a snapshot subsumes one replica at most.
- It has no timers, sleeping ranges, hand-overs of leadership, timestamps or follower reads. Liveness means that a run exists,
  not that the store's timers find it.
- In scenarios of one range, one disk at a time may stall, and a restart then loses all that was written since ([F1](../bugs/f01-votes-for-an-unsynced-log.md)).
  With two ranges an append is durable at once, and a split or a merge is durable as it is applied, so
  R13, R14 and R16 to R18 are assumed. A snapshot is a prefix of the log, installed in one step.
- A leader can always send what a follower lacks. So the new term that a leader starts when a restored follower rejects what it had
  matched is not modelled. It is needed only because the Raft library never lowers that mark within a term.
- The words are counted directly. How the store holds them back from the library is not modelled.
- L's leader does not wait for reports that R is frozen, so there is no count in R8 to get wrong over two halves.
- A survey is one step, and asks a fixed set of stores. All learn at once that a store is gone, though none has to act on it. At most one is gone.
- One message at a time is delivered late. A reply that is never counted stands for a lost one.
- States are told apart by a 63-bit hash.

## Since the stricter count

A gone voter no longer excuses a bare majority, so one restored and one gone is no limit any more. [lost-majority.md](lost-majority.md#the-evidence) has what changed in the model.
