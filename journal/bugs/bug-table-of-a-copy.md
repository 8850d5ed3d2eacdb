# A table from a copy of the same store can pass for its own

**This is open**, as `table-of-a-copy`. It can give a wrong answer until the next consistency check.

**Who found it.** It was left by [the fix of stale sectors](f07-stale-sectors.md), and is shown on one engine.

**How it showed.** A folder was copied, and both went on. A table of the copy was put in the place of the original's, with the same name, size and first entry. The engine opened, and had the copy's keys.

**The cause.** A table's seal ties it to the engine's key, its name and its size, and a copy has the same key and gives out the same names.

**Why it is not fixed.** No fix was built. These were considered.

| option | why not |
| --- | --- |
| Keep each table's salt in the manifest | The manifest is Pebble's, and has no place for it. |
| Put a random ID of the run in each seal, and keep a list of the runs | It changes the format of tables, and the list is one more file whose damage would make every table look foreign. |
| Compare the last entry too | Tables that differ only in between would still pass. |

**What to do.** Never mix the files of two copies of a folder. Put back whole folders.

**The test.** `TestTableOfACopyIsFoundThoughItBeginsAlike` is the expected failure.
