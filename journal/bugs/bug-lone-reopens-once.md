# A lone node that has reopened once does not reopen for a mended page

This bug is open.

**Who found it.** The independent test of the fixes to stores.

**How it shows.** A cluster's only node has one bad page in its engine's log, and reopens its store after its disk was briefly full. Parity mends the page.
Five seconds later the node says that its store "serves nobody", and advises a backup or a salvage. A plain restart serves everything. That happened in 4 runs of 6, and in neither control.

**The cause.** Since 09daa98a, `replace` in `internal/node/recover.go` reopens a lone node's store only if `reopened` is 0. That counts reopenings for any cause.

**The fix.** None has been built, for lack of time.

**The test.** There is none yet.
