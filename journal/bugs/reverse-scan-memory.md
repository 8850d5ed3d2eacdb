# A reverse scan for one key held a hundred values

**Who found it.** An outside test of a replica's stored state.

**How it showed.** A node with `node.memory=512MiB` held 300 values of 1.5 MB. Sixteen callers each asked for the last key before some other.
The node took up to 1,544 MiB, an answer took seconds, and half of the scans ran out of time.

**The cause.** A reverse scan [copies a window](../decisions/reverse-scans.md) of items before it gives out the last, and the narrowest window is one block of each table.
A block used to hold one large value. With value files it holds over a hundred pointers, and the scan followed them all.

**The fix.** A window keeps the pointers. The values are read as their turn comes, in batches that begin with two and double up to 512 KiB.
Each batch is read forward, since a value file's reader reads ahead. To read each value alone would cost a long scan a system call for each.

A count made a like mistake: it read every value that it counted. It now opens no value file.

**The tests** are `TestScansHoldFewOfTheValuesThatABlockPointsTo`, which has the expected failure's check, and `TestReverseScanGivesValuesOfEverySize`.
