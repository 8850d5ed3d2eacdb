# A busy store kept the room of what it had collected

**Who found it.** An outside test of request IDs, in one run.

**How it showed.** 1.2 million IDs expired beside 3 MB/s of writes to other keys. Three minutes later the tables still took 110 of their 126 MiB, and 22 once the writes stopped.

**The cause.** `Reclaim` compacted old versions and expired records only on a quiet store, and took it that Pebble would get there otherwise. But Pebble compacts a level when that fills, and writes to other keys may never move those tables.

**The fix.** A busy store compacts them too, once Pebble's own estimate of what the tables' deletions would free has been a quarter of the engine for 30 s. So that writes at most three bytes for each that it frees.
In the same run again, the files apart from the values fell from 180 MiB to 23 within a minute. Without the fix they had 70 to 90 for as long as it lasted.

**The test** is `TestBusyStoreCompactsWhatWasCollectedElsewhere`.
