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

## What is left

The record of a span delete is kept under its first key, with a fingerprint that is not a cryptographic hash. It holds only a timestamp. A client that may write that key, knows the request ID
beforehand and computes a collision could have another's span delete taken for a repeat.
