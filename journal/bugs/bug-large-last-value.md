# A large value at a range's end had it split one key at a time

## How it showed

The first runs of the scenario `intruder` had a value of 1 MiB just after the keys that the workload appends, with `range.max-bytes=16KiB`. That range was split 3,014 times in a minute,
and the pieces were merged again. It went on for as long as the appends did. In one run `seam check` did not finish in that minute (P11, P60). No answer was wrong.

## The cause

The search takes the first key that has half of the live bytes before it. If the last key holds over half, there is none, and it took the second key instead. That left the right half
as much too large as before. It needs a value of over half of `range.max-bytes`, so the default settings never showed it.

## The fix

The search then takes the last key, as the search by stored bytes already did. One split sets the value apart. It costs nothing, and nothing stored or sent has changed.

## Changed tests

`TestSplitKey` expected no key when it asked for more bytes than any key has before it. It now expects the last, and fails without the fix.

## A second reader

The new expectation is exact, and as strict as the old. But it replaced the only case in which no key is found, so `TestSplitKey` now also asks that of a single key.
By reading, a large value that is first is set apart by one split, and one in the middle by two. No fault was found.
