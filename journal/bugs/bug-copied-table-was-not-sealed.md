# An install could rest on a table that was never sealed

**How it showed.** It was found by reading, and then by failing each write in turn. `Install` returned no error, the manifest named a table of no bytes, and the next start found the store damaged.
So a disk that merely refused one write cost its store, and a lone node its data folder. No read was wrong, since a table without its seal cannot be read.

**The cause.** Pebble links a staged table into its folder, and copies it if the link fails, as it may on a full disk and always does where there are no hard links. It syncs the copy, and ignores the error of closing it.
But a table is [sealed](f07-stale-sectors.md) and synced only as it is closed.

**The fix.** For such a copy the sync closes the file, so its error ends the install before anything names the table. It costs nothing.

**The test.** `TestAnyWriteOfACopiedTableMayFail` fails without the fix.

## A second reader

The fix was read, and nothing was found. Only a table that Pebble copies is closed by its sync; flushes and compactions have their own files, and heed the error of closing them. No test was changed.
