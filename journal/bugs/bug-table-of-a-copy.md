# A table from a copy of the same store could pass for its own

**Who found it.** It was left by [the fix of stale sectors](f07-stale-sectors.md), and is shown on one engine.

**How it showed.** A folder was copied, and both went on. A table of the copy was put in the place of the original's, with the same name, size and first entry. The engine opened, and had the copy's keys.

**The cause.** A table's seal ties it to the engine's key, its name and its size, and a copy has the same key and gives out the same names.

**The fix.** Each run of an engine begins its file numbers at a random distance, of up to 2^36, beyond those in the folder. Two copies then give out different names, and a table that is renamed fails its seal.
Pebble takes the number from a file that it is shown as it opens, and that is on no disk. No format changes. These had been considered before:

| option | why not |
| --- | --- |
| Keep each table's salt in the manifest | The manifest is Pebble's, and has no place for it. |
| Put a random ID of the run in each seal, and keep a list of the runs | It changes the format of tables, and the list is one more file whose damage would make every table look foreign. |
| Compare the last entry too | Tables that differ only in between would still pass. |

**What it cost.** Names have 18 digits. Tables that earlier releases wrote keep their names until they are compacted, and a machine that is cloned with its memory goes on in the same run. Those are still told apart only by their size and first entry.

**The test** is `TestTableOfACopyIsFoundThoughItBeginsAlike`, which was the expected failure. The older tests of twins now fix the seed, so that they still meet tables of one name.
