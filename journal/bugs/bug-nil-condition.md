# A nil condition meant that the value is empty

**How it showed.** An independent test of the client gave the clue, having seen "condition failed" where `ErrInvalid` was due (P61). On a key with an empty value, a put or a delete with `client.If(nil)` applied. So did a chain with a nil condition.

**The cause.** A nil in a list is sent as an empty message, which is a valid condition. The node's own check never saw it.

**The fix.** The client refuses it, as it did in a transaction.

**The test** is `TestMissingConditionIsInvalid` in `client`, and the mutant is `nil-condition`.

**The cost.** None.

**The attack.** A tester who did not write the fix tried it on real processes, and it held.
