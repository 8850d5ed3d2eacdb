# A limited client could halve another's transfers

## How it showed

One program had two certificates: a reader's, and a writer's that was limited to `guest/`. It listed the holds, and sent a Resolve for each to its own key. Of 7,611 acknowledged
transfers between other keys, all were debited and 1,027 credited (P29, P56).

## The cause

An attempt was named by its nonce and birth, which a listing shows. Access was checked on the keys that a step names, but a step acts on all that its attempt has in the range.
Looking for relatives found three more ways.

- A Close made the home forget a decision, so that the leaders then aborted the held legs.
- A Prepare on the caller's own key, under the same nonce, had the leader recover that hold. The leader's Resolve, sent with a node's rights, dropped the other holds too.
- A caller that may write the home key could send the Commit first, without its legs.

## The fix

Checking each hold's key against the certificate would have closed only the first two. So nobody can name another's attempt instead. A node replaces the nonce of every step that
does not come with a node's certificate, and of every attempt that it closes, with 64 bits of its SHA-256. Ranges, listings and recoveries use the hash. The nonce itself is
known only to its coordinator.

The hash does not depend on the certificate. If it did, replacing one between a Prepare and its Commit would halve that transaction.

`TestLimitedClientCannotHalveAnothersTransfer` plays all four ways, and each halved the transaction before.

## What it cost

One hash of 16 bytes for each step. An admin can no longer resolve a hold by hand; no command did. Without certificates nothing has changed, since anyone may then write anything.

## A second reader

Both APIs were read for another way to name an attempt, and none was found. Framed and gRPC streams pass the same check. The client in a node hashes nothing, whether it goes to its own store,
to another, or through a tunnel, and an etcd caller cannot choose a nonce. A limited client's Prepare could leave out its home, and its recovery then left a bar at the empty key, in a range that need not be that client's.
Such a Prepare's own key is now its home, which `TestLimitedClientsHoldIsDecidedWithinItsPrefix` shows.
