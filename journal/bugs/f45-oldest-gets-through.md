# The oldest request did not get through

## How it showed

A span delete, or a transaction on a span, never ended beside 2,000 transfers a second that did not conflict with each other. And a transfer from 30 ms away never ended beside
a caller that kept scanning its two ranges (F45; P35).

## The causes, and the fixes

**A request that waited claimed only the keys that were held just then.** Younger transfers kept taking the others. It now claims all its own keys, [and no others](bug-claims-on-others-keys.md).
When the list of claims is full, the youngest makes room, where the newest used to be left out.

**A fence had every hold recovered, whatever its age.** A fence now carries the time at which its scan began. It spares a holder that is older than that and has already had to begin again.
So scans cost a transaction one attempt, and one more for each scan that began before it. A scan waits only for transactions that began before it, and those are finitely many.
Sparing every repeated attempt would have needed no new field, but steady transfers could then starve the scan.

## Tests

The script `txn_oldest_gets_through` has both.

## What it cost

Transfers within a span wait while a request for the whole span does. A scan may need another attempt beside a slow transaction. `Fix` has a new field.

## What is left

A scan's age is its caller's word, as a transaction's is. A write that is no transaction is as young as its latest attempt, which waits for a second.

## A second reader

It changed no existing test. The wider claims made a new bug: [a request that waited for a lost home kept everybody from its other keys](bug-lost-range-still-shut-others.md). That is fixed.
