# A flag was taken for a request ID

The independent test of the clients found it.

## How it showed

With `ID` unset, `seam add acct 70 --request-id $ID --json` named the payment `--json`. A second payment exited 0, and did not apply.

## The cause

The library gives a flag the next word, whatever that is.

## The fix

A flag that is followed by another of the command's flags has no value, and is an error. Such a value can still be given with `=`.

## What it cost

Nothing.

## The test

`TestNoArgumentIsDroppedInSilence`.
