# Checks of the promises

Each check of [the list of promises](../docs/promise-list.md) is recorded here, failed runs included. They were made by a reader who did not write
the code, with every node its own process on one machine. A seed repeats the faults, but not the timing. F numbers are those of [the known bugs](README.md).
