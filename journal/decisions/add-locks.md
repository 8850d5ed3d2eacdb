# Add locks

**This is a design and a model. It is not built yet.** The store has only exclusive locks, and one node coordinates.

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

It should cost a few bytes for each session in a version, as the distance from the timestamp back to the grant. That has not been measured. It changes the format of versions and of records,
so it needs a new cluster version. Receipts last as long as their version. An older question has the answer that it has today when the history is gone.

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
- It shows that nothing deadlocks, but not that nobody starves, which was the prototype's worst fault. A waiting get, write or exclusive Lock will have to keep new add locks out.
- A lost home makes the list of deferred adds grow without limit. It must be capped, or stored in pieces.
