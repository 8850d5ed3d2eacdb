# A transaction in doubt could be called invalid

Found by reading, and never seen in a run.

A client took "invalid" for final even after an attempt that went unanswered. For a plain write that is right, since the refused attempt fences the earlier ones.
Nothing fences a transaction, and one refusal depends on the data: that its values and spans are together too large. An earlier attempt that was still on its way
could find smaller values, and commit after the caller had been told that nothing changed. It needed a transaction of nearly 4 MB.

After an unanswered attempt, a transaction's "invalid" is now "outcome unknown", with the same words. Only a request ID that names another transaction stays final.
`TestTransactionInDoubtIsNotCalledInvalid` fails without the fix.
