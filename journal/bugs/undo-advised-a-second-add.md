# The undo of a delete advised an add of money that was back

**Found by** an outside test of the first fixes to the undo.

**How it showed.** Alice's 100 was deleted, and a plain import put it back, or a restore at cluster version 4. The undo then printed an add of 100.
Reading found two more of the kind. An import with `--overwrite` over a later payment had the same result, even with the undo's own rows.
And if one export was imported after each of two deletes, the undo took the older value for the lost one, and exited with 0.

**The cause.** The undo knows a value that is back by [its time of creation](../decisions/undo.md#a-second-run). Only an undo or a restore set that, and only on an absent key.
It also trusted a key whose time of creation was the lost value's own, which two imports of one row share.

**The fix.**

- An import marks every counter whose row has a timestamp, as each of an export does.
- A put lowers the time of creation of a key that has begun again, so `--overwrite` leaves the mark too.
- A key counts as back only by the mark, or if it has the very version. The request ID of the add names the lost version, and not its life.
- A put by hand or at version 4 can leave no mark. So the undo reads the first value of the key's new life, or the present one if that history is gone. If it equals the lost value, the undo says so, and prints no add.

**The cost.** A counter that is owed takes one more read. If a payment after the delete was of just the lost balance, the operator must write the add, for which the undo gives the request ID.

**The tests** are `TestUndoAdvisesNoAddOfAValueThatIsBack`, with seven ways of putting it back, and `TestUndoAdvisesNoAddOfAValueThatCameBackBeforeTheUpgrade`.

## What is left

A put of 60 to an absent key and a payment of 60 leave the same version, byte for byte. After the first the lost 100 must not be added, and after the second it must.
So no undo can tell an older balance that was put back by hand, or by release 0.4. The same holds for the lost balance, once it has been paid to and its history is gone. The add is only printed, and the operator is told to leave out such keys.

This release's own restore at version 4 could mark each counter with a request ID that names the second of its write. That was not built: the undo would have to ask for every second of a timeout, each row would cost a record, and it would serve only until `seam upgrade`.
