# A span delete went unanswered, and the judge called right answers wrong

This is N17 of [the check of the promises](../runs/promise-checks.md). It cost time and no data.

## How it showed

The replay `mixed` (seed 239375484, on 11f6cc0) left four writes unanswered for 75 s, and reported 164 wrong reads and 19 wrong writes.

## No answer was wrong

The saved record of 8,753 operations was read back into the judge. The span delete #7771, of all the accounts, has four pieces in it, up to `a/13`, and its caller began nothing else until its 75 s were over.

| the model has | wrong writes | wrong reads |
| --- | --- | --- |
| the record as it is | 19 | 76 |
| also a fifth piece, from `a/13` to the span's end, at any time in the 0.8 s between #10063 and #10122 | 0 | 0 |
| that piece before #10063 | 6 | 14 |
| that piece, ending at `a/15` | 5 | 14 |

The record keeps 700 characters of an answer, and not all of a read's options, so a read passed if it fitted any. That is why only 76 of the 164 show. In 89 more the piece changes the rows
of the span, and the saved answer ends before the difference. That accounts for the other 88, but their ends cannot be compared. Fourteen long transactions were completed from the rows that others had read.
The three unanswered transactions are needed for no answer.

## The judge

It left a write of unknown fate out of its model. Such a write still fails `replay-undecided`. But the judge now looks for a way in which each happened once, or not at all, and judges the record
with that as it does any other (`replay/undecided.go`). The search is bounded, so it can report too much, and never too little. `TestUndecidedWriteMayHaveHappenedOnceOrNotAtAll` has both sorts of record.

## Why the span delete had no answer

A repeat sends every piece again, one after another. Each waited until none of its keys was held, as the youngest request, though it had a record and would change nothing.
One write to an account then took 0.5 s at the median, and the caller gave all five pieces 2 s at most. The third piece was answered 12 s after it was applied, and the fifth not in 45 s.

A piece that has a record is now answered from it, whatever is held. `TestRepeatOfASpanDeleteDoesNotWaitForHeldKeys` fails without that.
It costs one entry in the log for a new named piece that meets a hold. Replicas apply such a repeat differently than before, and no format has changed.

## Why the transactions had none

The nodes do not log attempts, so this is inferred. All three had legs on the accounts and elsewhere, and two read every account. No range was down for long: the logs have leaders sending callers away, and
writes of one key were answered throughout. Other such transactions took 40 to 74 s, and eight were answered within one second. So they stood in each other's way.
Syncs were not the cause, so 43c5886 is not the cure. [Each repeat began as the youngest](bug-repeats-began-anew.md) until 540367f, which the run did not have.

With both fixes the seed passed on shared cores, with 735 transactions of the Go client where it had had 261. That is one run.

## What is left

A repeat through a new client still begins as the youngest, since no range keeps an age for a request ID. `TestRepeatThroughAnotherClientKeepsItsAge` is the expected failure. No fix was tried.
A piece that has not been applied yet waits as any write does, and each call's wait begins anew.

## A second reader

This was by reading. The look that lets a piece past a hold and the look that answers it use the same key, ID and threshold, so such a piece never deletes anything. It does raise the range's closed timestamp, as any write to a free key does.
A new piece that is blocked in the log is marked as waiting, so it does not go there again while its keys are held. A disputed range takes no named write. [The judge is as strict](../reviews/changed-fault-tests.md#the-last-changes).
