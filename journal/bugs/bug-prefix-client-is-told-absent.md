# A certificate with a prefix is told that another's transfer is absent

This bug is open.

**Found by** the independent test of [the fix for other certificates](bug-status-under-the-wrong-key.md).

**How it shows.** One certificate pays `acct/2` by a transfer with the ID `pay-1`. Another, which is limited to `acct/`, asks about that ID with that key, and is told "absent". Without the key it is refused.

**The cause.** The transaction's record lies outside the prefix, so the look for it is refused. The client then answers for the key's own writes alone, and so does the HTTP API.

**No fix was tried.** To answer "unknown" would take "absent" from every such certificate that asks about a single write as the guide says.
A fix needs a new question, which a certificate may ask outside its prefix, and which tells only whether the record names a key of its own. The record's hashes would first have to be stronger than CRC-32, or a chosen key of its own could stand for another's.

**The test** is `TestTransferIsNotCalledAbsentToACertificateWithAPrefix`, which is expected to fail.
