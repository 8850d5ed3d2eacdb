# A lone node that has reopened once did not reopen for a mended page

**Who found it.** The independent test of the fixes to stores.

**How it showed.** A cluster's only node has one bad page in its engine's log, and reopens its store after its disk was briefly full. Parity mends the page.
Five seconds later the node says that its store "serves nobody", and advises a backup or a salvage. A plain restart serves everything. That happened in 4 runs of 6, and in neither control.

**The cause.** Since 09daa98a, `replace` in `internal/node/recover.go` reopened a lone node's store only if `reopened` was 0. That counts reopenings for any cause.

**The fix.** The node remembers each damage for which it has reopened, and holds its store only when the same comes back. So a second mended page, later in the same process, does not stop it either.

**The cost.** Damage that cannot be mended may take a few more reopenings, of some 4 s each, before the node advises a salvage.

**The test** is `TestLoneNodeThatHasReopenedGoesOnAfterAMendedPage`.
