# A salvage that was repeated after a store was mended gave the old result

**Found by** the independent test of the operator's tools.

**How it showed.** A salvage met a store that lacked a table. The table was put back, and the same command run again. It succeeded with the old report, and the restore lacked 43 keys of 606, in a span that was listed.

**The cause.** A finished salvage counts as done unless there is more to go by, and only the stores' IDs were compared.

**The fix.** The report has `damaged_in` for each node on which it met damage, which names that opening of its store. If the store has been opened again since, the command asks for another place.

**What it cost.** It asks so even if the restart mended nothing.

**The test** is `TestSalvageIsNotTakenAsDoneOnceAStoreIsMended`.
