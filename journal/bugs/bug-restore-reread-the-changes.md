# A restore read each change once for every part

An outside test of time and size found it. A backup had followed accounts that were written in random order. Its restore read 70 bytes for each byte of changes, and the factor grew with the data.

**Cause.** A round's chunk spans most of the keys. Each part of a restore decoded every chunk that overlapped it, to verify and again to load. A standby's rounds and `restore --prefix` used the same merge, which also began again for each 24 MiB.

**Fix.** A node sorts such chunks once, in bundles, and a part reads only its share of each. A merge takes its chunks in the order of their keys, and so stops once it is full. [The decision](../decisions/catching-up.md#a-restore) has the options.

**Tests.** `TestRestoreInPartsReadsEachChangeAboutOnce` counts the bytes at two sizes. The tests of every covered time and of deleted values now run with copies in memory, in a file, and with no room.
