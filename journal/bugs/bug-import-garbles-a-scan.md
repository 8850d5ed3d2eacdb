# An import took a scan's escapes for text

The independent test of the operator's tools found it.

## How it showed

`seam import` refused the array of `seam scan --json`, and advised `jq -c '.[]'`. With that it exited 0, and stored `C:\x5cx41` for `C:\x41`.

## The cause

A scan escapes its text, and an export or a feed does not. The import took every row literally unless it was given `--escaped`.

## The fix

A row with `created` or `version` may be a scan's or a feed's. If its text is also what a scan prints for some other bytes, the import refuses it, and says how to ask for either meaning. The advice names `--escaped`.

## What it cost

A feed's row with such text is refused until those two fields are left out. An export's rows have neither.

## The test

`TestRowThatMayBeAScansIsNotGuessedAt`.
