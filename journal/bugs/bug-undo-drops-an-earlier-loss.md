# The undo of a delete dropped a balance, and broke statements

An outside trial of a ledger found both.

## How it showed

Alice had 100. A job deleted `acct/`, she was paid 5, and the job ran again. The runbook gave her 5, and exited with 0.

After one delete the balance came back, but with version 1. Her next lines sorted below the old ones. Once a number was taken, every payment was declined with `KEY_EXISTS`.

The runbook's `seam restore --deleted-from` had no `--at`, so it also brought back the holds that had been voided since. So did any second run of the undo.

## The cause

The export and the restore gave only the value before a key's last delete, and a row was written as a plain put.

## The fix

[The design](../decisions/undo.md) gives every lost value a row, puts a key back with its version, and fails with the name of each value that is not back.
Without `--at`, the restore refuses if keys were deleted at several times, and lists those.

## The test

`cmd/seam/undo_runbook_test.go` runs both of the runbook's commands as printed: twice, killed halfway, and after a second delete.

## Later

The advice to add a lost value [could double it](undo-advised-a-second-add.md).
