# A damaged table was not called so if Pebble met it first

**How it showed.** `TestTableInAnothersPlaceIsFound` failed under the race detector on a loaded machine.

**The cause.** There were two. With the race detector, Pebble's file system in memory inverts the buffer that it is given, and the test wrote one buffer
several times, so it planted noise and not a twin. And if Pebble's goroutine for statistics met that noise before `mvcc.Open` did, `Open` returned Pebble's
error without `ErrDamaged`. The store took it for damage all the same.

**The fix.** `Open` marks every error of corruption, whoever met it. `TestUnreadableTableIsDamagedWhoeverFindsIt` showed that. Since [tables have seals](f07-stale-sectors.md), whose
errors carry the mark from the start, it passes either way. It cost nothing.

**Changed tests.** `TestTableInAnothersPlaceIsFound` copies its buffer, so that it plants what it means to. It expects what it did.
