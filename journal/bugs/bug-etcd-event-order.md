# A Txn's events came in the order of their keys

The independent test of the clients found it.

## How it showed

A `Txn` put `o/z` and then `o/a`. A watch of etcd gave `o/z` first, and one of Seam gave `o/a` first. Both gave the two in one response.

## The cause

A watch reads versions, and a version did not say which step of its transaction wrote it.

## The fix

The etcd API marks its transactions as *ordered*. The coordinator gives each change the place of the first step that makes it. A range keeps that in the version's nonce, for which a transaction had no use, or in the
tombstone of a large span. A page of changes lists the places, and a watch sorts each revision by them. Seam's own feed keeps the order of keys, as it promises. A backup needs no places, since no watch starts before a restore.

## What it cost

Changes and tombstones have a new form, which needs cluster version 3. What was written before `seam upgrade` has no places, and still comes in the order of its keys.

## The tests

`TestTxnsEventsComeInTheOrderOfItsOperations`, `TestTxnKeepsNoOrderUntilTheUpgrade` and `TestTombstoneKeepsItsPlace`.
