# Repeats go unanswered while the cluster stays slow

This is N25 of [the ninth check](../runs/promise-checks.md#the-ninth-check), and U13. It was the known issue `repeat-needs-longer`, until [batches](../decisions/batched-transactions.md) made a repeat one commit. It cost time, and no answer was wrong.

## How it showed

A reader who checked the promises on a starved machine saw eight transactions go unanswered through 75 s of repeats, though three had applied. The faults ran for 68 of those seconds. That run's evidence was lost.

It was then played again, with each run on one core beside some busy loops, and in all but the first with a client that logged every step of every named transaction:

    seam-chaos replay --set node.memory=512MiB --nodes 3 --duration 2m --faults slow-hail --seed 555285156

| build | busy loops | transactions unanswered after 75 s, in each run |
| --- | --- | --- |
| 44f1a676 | 3, 3, 8 | 0, 0, 0 |
| 44f1a676 | 12, 12, 18 | 2, 0, 2 |
| 2fe6910f | 12, 12, 18 | 9, 3, 6 |
| 44f1a676, with 15 s for each call in place of 2 s | 12, 12, 18 | 1, 1, and 1 with a span delete besides |
| with [the fix of a bug that those runs showed](bug-repeat-stayed-aside.md) | 12, 12, 18 | 0, 1, 6 |
| the same, with repeats and request IDs that last ten minutes | 18, six times | 20 in all six, which were all answered later |

So it is no newer than 2fe6910f. In the last six runs every check held. Some transactions took over 80 calls, and every caller had finished within 5 s of the last fault.
No hold, queue or probe was seen to outlast the faults. The runs that were to pass with longer calls or longer repeats were experiments, and the check is as it was.

## The cause

The cluster was seldom able to make several commits in a row. In the first 80 s of a starved run there were about 50 kills, and all three nodes were up for about half of the time.
A step that was answered took 0.2 to 0.5 s at the median, and one in ten took over a second. Answers came back in the pauses between the faults, which last a second or two.

A call is answered only if all its steps fit in its deadline, and it leaves the next call nothing but its age and its patience.

- **A transaction that has applied** needs three or four commits in a row for each repeat: one or two to find the record of its ID, and two rounds of Await (R30). The repeats of one found that record six times, and never finished their Awaits.
- **One that has not** needs two, and a third for its answer. Most of its calls ended while a Prepare waited, or while the client kept it back for a silent range.
- **With longer calls**, its attempts were barred, up to seven times. Its steps took seconds, and [its patience](bug-repeats-began-anew.md) grows by doubling from 350 ms, in each client by itself.

The last two are refusals by a cluster that is overloaded or has no majority, which the promises allow. The first is a defect even with no fault: a transaction within one range takes one commit and its repeat takes three,
so a deadline that is ample for the one can be too short for the other, every time.

## The wrong answers that were not

As in N25, one of these runs also had findings of `replay-read` (145) and `replay-write` (12). Its first wrong answer needed two unanswered transactions at once, and the judge adds one at a time.
With both put in by hand, at the timestamps that answers showed, all 947 versions of accounts in the saved answers agreed with a model of the accounts. One other transaction had no answer, and its branch was taken as later reads showed it.
The saved record cuts long lines, so the other keys were not judged again. In the six runs that learnt every fate, the judge found nothing.

## Why it is not fixed

| considered | why not |
| --- | --- |
| Have the client remember the outcome that a repeat has found. | Answers would then depend on what a coordinator stores, which must expire with the ID and heed recoveries. It would not help a repeat through another client. |
| Leave out a round of Await. | The first waits for the holds to go, and only a question after that shows whether a recovery undid them. |
| Have a range that has all the legs confirm them as it finds the record. | It would help transactions within one range, and changes what replicas apply. It was not attempted. |

Longer calls did not make the starved runs pass, so none of these is likely to.

## Tests

`TestRepeatIsAnsweredInTheTimeOfOneCommit` has the limit of the test that was the expected failure.
