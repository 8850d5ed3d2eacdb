# The answer of a branch that was not taken filled a node's memory

**Who found it.** The independent test of the guards and limits.

**How it showed.** Forty callers sent transactions of 20 KB whose `Else`, which never ran, had 1,000 scans of 7,000 keys. Nodes of 512 MiB took up to 810, and 76 of 83 calls failed.

**The cause.** The answer was built for both branches, and one was then dropped. Each scan got a sorted list of its own. The limit on what is returned twice counts only steps that run. The steps after one that declines had the same mistake.

**The fix.** Only a scan that ran gathers its items. In the case all 1,322 calls were then served, within 280 MiB.

**The test** is `TestScansThatDoNotRunGatherNoItems`. It cost nothing.
