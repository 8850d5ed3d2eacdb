# A repeat of a paid transfer was refused

A transaction had committed, and its caller had died before the Resolve that records its request ID. The range had meanwhile run out of room for IDs. A repeat found no record and was
told `ErrRefused`, which means that nothing has changed (P26, P34). A dated repeat could likewise be told that its ID was forgotten.

The ID was looked up before the holds were. The leader looks at the holds before it proposes, so this took a hold that was in the log and not yet applied.

A step now waits for the holds first. Once none has the ID, a missing record does mean that no attempt has committed. `TestRepeatIsNotRefusedWhileTheFirstHoldsItsID` shows it.
It costs nothing, since the leader made repeats wait already.

## A second reader

The other refusals that a repeat can meet were read. One was wrong in the same way: [it could be too large to send](bug-repeat-too-large-to-send.md).
