# The command dropped arguments in silence

A test of commands as people type them found the first two.

## How it showed

`seam put KEY -h` exited 0 and stored nothing. Spaces after the commas of `--join` were accepted, and no cluster formed. Of two `--min` or `--request-id` flags, only the last counted.

## The cause

The library prints the help and succeeds wherever it meets `-h`, and keeps a flag's last value. `--endpoints` was tidied by code that `--join` did not share.

## The fix

A command that is given both arguments and `-h` prints its help and exits 2. One function reads both lists of nodes. A flag that guards a write is refused if it comes again with another value.

## What it cost

Nothing.

## The test

`TestNoArgumentIsDroppedInSilence` and `TestAddressesAsPeopleListThem`.
