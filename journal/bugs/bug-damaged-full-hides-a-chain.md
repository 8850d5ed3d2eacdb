# A damaged full backup hid an older chain that was whole

**Who found it.** The independent test of pruning.

**How it showed.** The restore of the latest time was refused, though an older full backup and its changes reached that time.

**The cause.** The search for manifests had no second choice.

**The fix.** A lost manifest is left out, and the search is made again. If the data of a full backup is lost, each span that needs it comes from the older chain, which holds the same state.

**What it costs.** Where there is such a chain, a restore reads the full backup once more, to check its sums before it loads a span.

**The tests.** `TestAnOlderChainStandsInForALostFullBackup`.
