# A request ID told a limited client of other keys

## How it showed

A client that was limited to `journal/` read a journal entry, worked out what its transaction had asked for, and sent a Prepare with that request ID and fingerprint. It was given
the first answer, with the balance of an account that it may not read (P56).

The reverse worked too. It could leave the record first. The real transaction was then told that it had been done, and moved no money.

## The cause

The record of a request ID speaks for all of a transaction's keys. Access was checked only on the key that it is stored under.

## The fix

The fingerprint is now a SHA-256 of the ID, of the old hash of the transaction, and of all its keys and spans, cut to 64 bits. The step that carries the ID also carries those, as its
*scope*. For a limited certificate, the node checks that each is allowed and that together they give the fingerprint. Then it drops the scope, which no range needs.

So a limited client can neither match nor make the record of a transaction that it could not have sent. It can still use up an ID within its own prefix, and the other transaction is then
told `ErrRequestIDReused`, which is true.

`TestRequestIDTellsALimitedClientNothingOfOtherKeys` tries both ways, with no scope, the true one and a narrowed one.

## What it cost

A transaction with a request ID sends its keys once more, and takes one more hash. Fingerprints have changed, so records from before would not match. Logs and records are no larger.

## Span deletes

A span delete's record also speaks for other keys than the one that it is kept under. Its fingerprint was an xxHash, which is easy to invert. So a client that could write the span's first key, and knew
the request ID beforehand, could leave a record with the same fingerprint. The span delete was then acknowledged, and deleted nothing. `TestNoOtherWriteLeavesASpanDeletesRecord` has such a collision.
The fingerprint of a span delete is now from the SHA-256 of its end, and has a first bit that no other write's has.

## A second reader

No way was found to match or plant the record of another scope: the encoding is unambiguous, and a Resolve records only the name that its Prepare was allowed. The scope
[was not counted in the size of a Commit](bug-repeat-too-large-to-send.md), which is now mended.
