# A certificate with a prefix is told that another's transfer is absent

**Found by** the independent test of [the fix for other certificates](bug-status-under-the-wrong-key.md).

**How it showed.** One certificate paid `acct/2` by a transfer with the ID `pay-1`. Another, which was limited to `acct/`, asked about that ID with that key, and was told "absent".

**The cause.** The transaction's record lay outside the prefix, so the look for it was refused. The client then answered for the key's own writes alone, and so did the HTTP API.

**The fix.** A question can now have a `Subject`, which is a key of the caller's own. It may be asked about any ID, and tells only whether the transaction names that key.
The range treats a record that leaves the key out as if it were not there. So a date or a doubt, which turns "absent" into "unknown", does not show the record either.

| the record has | |
| --- | --- |
| a CRC-32 of each key, as it had | A chosen key of the caller's could stand for another's. |
| a stronger hash | Any transaction with a span would be "unknown", which shows that its ID is in use. |
| its keys and spans | This was built. It is exact, and [another fix](bug-record-before-a-lost-part.md) needs them too. |

**The cost.** A record takes as much more as its keys, and three bytes for each. The question is an entry in the log, so it needs cluster version 3.
Until then such a certificate is told "unknown" where it was told "absent". It can now have entries logged in ranges outside its prefix, which change nothing there.

A record from before version 3 names no keys, and nor does one that a salvage has left in place of an answer. Both give "unknown". That shows that the ID was used, and nothing more.

**The tests** are `TestTransferIsNotCalledAbsentToACertificateWithAPrefix`, `TestStatusTellsACertificateWithAPrefixNothingOfOtherKeys` and `TestTransactionOfOtherKeysIsAnsweredJustAsNoneIs`.
`TestIDIsNotAbsentAtAKeyWhileATransactionMayHaveIt` expected "absent" after a refusal, which was this bug, and now expects "unknown".
