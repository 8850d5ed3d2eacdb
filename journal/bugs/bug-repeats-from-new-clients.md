# A transaction that was repeated from new clients was always the youngest

**How it showed.** On keys whose queue was longer than a call's deadline, a named transaction went unanswered through all its repeats if each came from a new client (P35).
This was the known issue `repeat-begins-anew`. It cost time and no data.

**The cause.** The older goes first (R33), and [only the client remembered](bug-repeats-began-anew.md) how old a transaction was.

**The fix.** Each Prepare and Commit of a named transaction carries the fingerprint of its name. A store notes, by its own clock, when it first sees one that is over 150 ms old (`storeenv/ages.go`).
Its leaders give a later step with that fingerprint at least that age. The notes are not replicated, and are bounded at 8,192 for a store.

| also considered | why not |
| --- | --- |
| Take the age from the date of the request ID. | Most IDs have none. And a batch that gave one date to all its transactions would outrank everyone for as long as it ran. |
| Let patience grow with the age that is recalled. | It was built, and changed nothing in nine simulated settings with links of 2 to 30 ms. |

**The test** is `TestRepeatThroughAnotherClientKeepsItsAge`, and the mutant is `repeat-keeps-age`. Forty callers contend for two keys, and each repeat has half a second. Without the fix thirty repeats go unanswered.

**The cost.** `TxnCommand` has a new field, so a named step takes ten bytes more, also in the log. While a store remembers any slow transaction, each named step takes a lock.

**What is left.** A repeat from a new client begins anew at a store that has not seen it, as after a change of leader, and ages from there. Two stores may give it different ages, so a deadlock
that it is part of may last until a hold's patience ends. A caller that floods a store with slow transactions can make it forget the others, which then fare as they did before.

## Changed tests

The expected failure of the same name ran two coordinators against scripted answers, with no store, and demanded that the second send the first one's age. No new client can know that by itself.
The test now runs in the simulator, and demands what the age is for: that the repeat gets through.

## A second reader

This was read, and nothing was found. A limited client gains no priority: it could always claim any age, which counts only on keys that it may write. With another's fingerprint it can only make that transaction older.
The notes are bounded, though not by certificate. The new test demands more than the old, since the repeat must get through.
