# Add locks

Once the first coordinator falls behind, every node coordinates, and adds share their keys (R60 to R63). `txn.spread-from=0` turns that off.

## The problem

More machines carry few more transfers. At 0ef29376, 18 machines carried 1.6 times what three did. Three nodes of four cores peak at about 78,000 a second
with half their cores idle, because one coordinator's batches take turns. A second coordinator does not help while locks are exclusive: a fee account is
in every transfer, and three quarters of Zipf's transfers touch a hot account. A session whose home is lost also keeps that account locked for everyone.

## The options

| option | what came of it |
| --- | --- |
| Several coordinators with exclusive locks | A prototype with no affinity by key fell from 27,700 a second to 4,400 on Zipf. Affinity would send the hot accounts back to one node. |
| **Locks that many sessions hold, each with an allowance** | Chosen. A prototype peaked at 113,700, 113,800 and 94,200 on three nodes of four cores. |
| A counter in slices | Argued only. Debits find their slice empty, and every read, scan and feed must sum the slices. |
| A sequencer, or resolvers that check reads | Argued only. A floor is a read, so transfers on a hot account wait in a chain or abort. |
| Preparing in each range | Argued only. It saves two commits of three, but is a rewrite, and its hot keys would need allowances too. |

The prototype was not fit to keep. Twelve nodes did 2.0 to 2.4 times what three did, on one machine where four separate clusters did 2.3 to 3.1 times one.
Its p99 at 50,000 a second was 80 to 145 ms, against 71 to 103. Gets of a hot account starved for 8 s at saturation. It never ran beside feeds, backups or a salvage.

## The rules

An add is *quiet* if its transaction does not test, return or record the counter's value. A floor is allowed. A total must wait for every undecided add before it, so totals keep exclusive locks.

1. **Sharing.** Quiet adds may run under an *add lock*. Several sessions may hold one on a key. Add locks and any other lock or plain write exclude each other.
   A session has one lock on a key, and is refused if it asks for the other kind. Quiet adds commute, so the order of Commits is still a serial order.
2. **Allowance.** A Lock says how much it wants to take, and its highest floor. The range grants no more than the counter can spare: its value with the deferred adds,
   less the other holders' positive allowances, less the highest floor of any holder. That may be negative. A copy of the Lock changes nothing.
3. **Fitting.** A debit runs only if the batch's running sum stays within the allowance, and the lock has its floor. An allowance can prove success but never failure.
   So a debit that does not fit is not declined. It waits for another lock, and in the end for an exclusive one.
4. **Deferring.** The part holds deltas with their timestamps. Its Unlock raises the closed timestamp and *defers* them, since an earlier holder may still write beneath them.
   Every Unlock, even a bare one, turns into versions those at or below the earliest remaining grant, one version for each timestamp. R28 counts add locks, so feeds and backups need no change.
5. **Answering.** A deferred add counts as applied for R30. It goes with its key (R31), and a salvage makes a version of it. If the answer waited for the version, one lost home would stop the fee account.
6. **Current reads.** A get is answered at a later grant only if the key had no lock just before that grant. Today's rule, which takes any later grant, is wrong here.
7. **Repeats.** An add lock's grant says nothing about the first call, whose lock may still be there. A repeat lets its add locks go, and is answered once the key has no lock older than the record.
8. **Receipts.** Each deferred add keeps the grant under which it was made, and its version keeps that too. A request's record lists that grant for each key that it added to under an add lock.
   R30's audit and R32's proof look for the timestamp *and* the grant.

## Why receipts

Today the audit and the proof look for a version at the transaction's timestamp. That is sound because nobody else can write there. Under add locks two sessions can choose one timestamp.
If a salvage or an old disk then loses one's part, the other's add passes for it, and a caller is told that a lost payment was made. The model finds such a state in 16 moves.

| option | why not |
| --- | --- |
| Look for the timestamp alone, as the prototype did | It is the fault above. |
| Compare the amount too | Fees are often equal, and a shared version has only their sum. |
| Give each session its own timestamps, by their low bits | Sessions are unbounded and are named by different homes, so someone would have to hand out the bits. Timestamps would also leap. |
| Have the range remember the grants that it dropped | A range that comes back from an old disk does not know what it has lost. The evidence must be of what did apply. |
| **Store the grant with the add** | Chosen. Each Lock raises the closed timestamp, so a grant names one lock on a key, and a part applies whole. |

It costs a record eight bytes for each such key. Receipts last as long as the history, and a backup leaves them out. So in a span that is in doubt, a counter's latest version no longer vouches for an add.

## What was built

| question | chosen | and not |
| --- | --- | --- |
| When do transactions spread? | When the first coordinator's batches are large for 0.3 s. | Always. That takes 1.6 times the CPU at 5,000 a second for the same latency, and has scans and exact reads meet add locks for no gain. |
| Where is a receipt? | In the version's nonce, which a transaction had no use for. A second session's at that timestamp is a record. | A new format of versions. |
| What becomes of a key that is absent, or nearly empty? | A lone Lock gets it exclusively, in the same step. So most declines take no further round. | A refusal, as in the prototype. |
| Who waits for a busy key? | Only the first coordinator has a place in line. Another waits for about three rounds, and then sends the transaction back. The client remembers the key for 0.1 to 1.6 s. | A second, exclusive session. All adds to the key then stop for each of its turns. |
| How does a get find a gap? | It claims the key at once, and that keeps out only locks that would join another. | The prototype's claim after 10 ms, under which gets starved for 8 s. |
| Where do deferred adds wait? | In records of 256, of which a full one is written again only when it loses some. There are 512 at most. | Records under their key, which every replica would read for each Lock. |

## What the simulator found

The model had passed all of these.

- **An add went beneath one that had been acknowledged before it was sent**, in 5 of about 200 seeds. It had used a lock that another transaction had asked for earlier.
  That is still serializable, since adds commute, but a feed would show them in the wrong order. A lock now serves only those that came before it was asked for, and a copy of a Lock serves nobody.
- **Two adds that were under way at once committed in one order, and had their timestamps in the other.** A write and a get of another key, on a clock 2 ms behind, showed which came first.
  No current read can see the state between them, so every answer is strictly serializable. To prevent it, the later one would have to ask the counter's range again once it had all its other locks, which is one more round. The guarantees now say so.
- **After a salvage, one dropped add lock made every later payment on its key "outcome unknown".** The design had called that safe but wide. Its mark now names the grant, and doubts only the adds with that receipt.
- **A plain write waited 78 ms among four sessions**, since one of them took each gap before it. Its claim now keeps out every Lock.

## The model

`internal/testing/model/sessions` was extended, from two keys and two sessions to three of each. Its 13 earlier scenarios visit exactly as many states as before, 836,333 in all.
In every state it now also checks each call against the balance at its Commit, the floors in the history, and that an add's receipt is there if and only if the add has applied.

| scenarios | by default | states | more with `-long` | states |
| --- | --- | --- | --- | --- |
| exclusive locks, scans and spans | 13 | 836,333 | | |
| exclusive locks, with floors and a third key | 2 | 50,917 | 12 | 25,103,202 in 9 |
| add locks | 15 | 1,282,603 | 2 | 26,648,911 in 2 |
| [computed keys](computed-keys.md) | 3 | 287,077 | 1 | not known |

The last column counts only the searches that were run to their end. These were not, and had broken no check when they were stopped after seven minutes:
"a fee repeated and reshaped", "a payment repeated at another node", "lines from two sessions", "rivals".

It has 72 guards, and a check fails without each: 43 for exclusive locks, 24 for rules 1 to 7, two for receipts and three for computed keys. The default run took 23 CPU-seconds. `make model` runs the long ones.

It leaves out these things.

- A search stops once a timestamp passes 14. Amounts are 1, and floors are 0 or absent. There is no overflow, and no key that is absent or is no counter. Such keys should get no add lock.
- Only two of the keys split and merge. Homes are not at keys, so a planted mistake simply loses one. Adds share a version within a batch only under an add lock.
- No lock is really dropped and then audited. The audit's question is asked in every state instead. Old history is never collected, and nothing is restored from a backup, so what a backup does with receipts is open.
- It shows that nothing deadlocks, but not that nobody starves, which was the prototype's worst fault. The simulator tests that.
- It lets a call use any lock that its session has, and has no limit on deferred adds.
