# A Txn on one key could not nest nine deletes

The independent test of the clients found it.

## How it showed

Nine nested `Txn`s, each of which deleted one key on a condition, got "too many operations". etcd ran them.

## The cause

A `Txn` on one key becomes a chain with a link for each outcome. Each condition doubles those, and a chain has 128 links at most.

## The fix

A `Txn` whose chain would be too long runs as one on several keys does.

## What it cost

Nothing.

## The test

`TestTxnOnOneKeyMayHaveManyOutcomes`.
