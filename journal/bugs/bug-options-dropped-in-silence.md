# The Go client dropped options in silence

The independent test of everyday use found the first, and a review of the design the rest.

## How it showed

`Add` with `MustExist` paid into an account that did not exist. `RequestID("")` named nothing, so a repeat paid twice. A date in seconds was taken until the first IDs expired. A query with both `key_bytes` and `keyBytes` got one of them.

## The cause

Any option fitted any call, and four functions each listed those that they refused. So a new option was ignored by default.

## The fix

Each call lists the options that it honors, in `optionset.go`, and one function refuses the rest. `Add` honors `MustExist`. An empty ID, a date in another unit, two different IDs or floors, and a field that a mutation's kind does not use are invalid. So is a parameter that is given in both spellings.

## What it cost

A program that passed `RequestID("")` for no ID must pass the zero `WriteOption`. `Recent` with `Covering` is invalid. An add with `MustExist` is a different request from the one that an earlier client sent for it.
Options that guard nothing, such as `KeysOnly` on a get, were refused at first. That broke programs for no gain, so they are taken again.

## The test

`TestEveryWriteRefusesTheOptionsThatItDoesNotHonor`, `TestWhatCannotBeHonoredIsRefused`, `TestAddWithMustExistCreatesNoAccount` and `TestMistakesAreRefusedAndChangeNothing`.
