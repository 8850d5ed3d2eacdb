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

## What is left

An independent test put a balance back with `restore --prefix` at version 4, and repeated the undo after the upgrade. That advised an add of the balance, which doubled it.
A write at version 4 cannot carry the mark that shows which value is back, and a plain export lacks the times for it. To the undo such a key looks like one that began again.
The advice now excepts such keys (`TestAdviceToAddExceptsAKeyThatWasPutBack`), which is no fix: `undo-advises-a-second-add` is open. A request ID on each such write might mark it, and was not tried.
