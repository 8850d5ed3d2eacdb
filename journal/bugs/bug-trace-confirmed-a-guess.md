# A trace confirmed a limited caller's guess

**How it showed.** By reading, and then in tests. A caller with prefixes could ask whether one of its keys had the [trace](bug-undated-id-applied-again.md) of any fingerprint.
That confirms a guess at a whole transaction, with what it wrote to keys that the caller may not read (P56). It is [F55](f55-request-ids-and-prefixes.md) by another way.
A Prepare could ask after a recovery. A piece of a span delete could ask at any time, of a transaction that had deleted a span, since it names its own losses.

**The cause.** The node checked the fingerprint of a name against its scope, and not that of a trace.

**The fix.** In a cluster that has been recovered, a step with a trace shows its scope and its request ID, and the node checks them for a limited certificate. Until then no vote tells of a trace.
A piece's name is hashed once more where it applies, so it can match no transaction's.

**The tests** are `TestLimitedCallerAsksOnlyForTracesOfWhatItCouldHaveSent`, `TestStepsShowTheScopeOfTheirTracesOnceTheClusterIsRecovered` and `TestPieceCannotAskForATransactionsTrace`. The mutant is `scope-of-a-trace`.

**The cost.** `Scope` has a new field, and the traces of pieces have other names. After a recovery, an undated transaction sends its keys with each step that writes, as far as the node.

A caller can still confirm a guess at the ID and the bounds of a span delete that deleted keys of its own, which tells of no key's contents. It can also leave traces on its own keys,
and so have those blurred that share their range. That changes no answer: after a recovery it can get undated requests refused there, and dated ones never.

## A second reader

The check was read against what an honest caller sends. It asks for a scope on just the condition on which the caller adds one, and the scope is dropped before the log. No bug was found. The mutant `scope` was only adapted to the new line.
