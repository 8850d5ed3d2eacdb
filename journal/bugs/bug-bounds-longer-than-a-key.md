# A bound just after the longest key was taken for a key

**How it showed.** Independent tests of the client and of the core gave the clues. A span may start at 4,097 bytes, which is one more than a key may have.

- On a real process, named span deletes from such bounds made a range split at one. `seam range merge` there said "the key has 4097 bytes".
- An etcd `Txn` that could have written, but only read a span from such a bound, got `InvalidArgument`.

**The cause.** Both checked the bound as a key. The `Txn` asked for an instant of the one key at which its span starts.

**The fix.** A merge's boundary is checked as a bound. That check comes before the log, so nothing that is applied has changed. The `Txn` asks for an instant of the whole span if its start is no key.

**The tests** are two rows of `TestValidate` in `eval`, and `TestTxnThatCouldWriteReadsASpanFromJustAfterTheLongestKey` in `etcdapi`.

**The cost.** None. A split by hand still takes only a key.

The tester of the client also saw that a `Txn` which writes several keys is refused if it is nested 33 deep. [The guide](../../docs/etcd.md#errors) now lists that limit.

**The attack.** A tester who did not write the fix tried it on real processes, and it held.
