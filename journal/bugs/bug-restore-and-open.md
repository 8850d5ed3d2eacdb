# Three faults of `seam restore` and `seam open`

A tester found them on real processes. None changed any data.

| what happened | the cause | now | test |
| --- | --- | --- | --- |
| Of two restores at once, one hung for two minutes and failed. | A range refuses loads once it is loaded, and the refusal invites a retry. | After a refusal the node asks for the range's phase. One that is loaded from the same files counts as done. | `TestLoadThatAnotherRestoreHasOvertakenSucceedsAndChangesNothing` |
| After a restore that was refused, `seam open` said "The cluster is open" of the empty cluster, and exited with 0. | No range was closed. | It fails, unless some range has been restored. | `TestRestoreRefusesBadFilesAndThenTakesGoodOnes` |
| The audit trail had no entry for `seam open`. | Every phase was `range restore`, and equal entries within a minute are one. | They are `restore` and `open`, among the admin's actions, where no split pushes them out. | `TestRestoreOfASalvage` |

The first two tests were seen to fail without their fixes. The missing entry was seen with `seam audit`.
