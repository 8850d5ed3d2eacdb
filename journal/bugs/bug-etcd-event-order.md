# A Txn's events come in the order of their keys

The independent test of the clients found it. It is open.

## How it showed

A `Txn` put `o/z` and then `o/a`. A watch of etcd gave `o/z` first, and one of Seam gave `o/a` first. Both gave the two in one response.

## The cause

A watch reads versions, and a version does not say which step of its transaction wrote it.

## Why it is not fixed

The order would have to be stored in every version, and carried through locks, snapshots and backups. The versions that exist have none. The watch cannot work it out: the request is gone, and unrelated writes may share the revision.
A put is its key's only write in a `Txn`, so the state after a whole response is the same in either order. [The guide](../../docs/etcd.md#watches) now names the difference.
