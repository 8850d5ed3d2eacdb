# One client's transactions stopped a range for good

**Who found it.** The independent test of the core.

**How it showed.** One client sent 84 legal transactions at once. Each had a request ID, and read one key of 20 KB both by itself and in 100 overlapping spans.
The session's home range then committed nothing more, with all nodes up. Once that outlasted a restart of them all.

**The cause.** A batch was charged for a transaction before its keys had been shown to its spans, so 2 MB of record counted as 45 KB. The Commit passed no connection, and nothing else bounded it.
The leader logged an entry of over 64 MiB, which no frame can carry.

**The fix.** A batch is charged for a key once for each span that covers it. A leader refuses a step of over 8 MiB. Raft takes no entry of over 16 MiB, whatever made it. That had been its limit for all but the first unapplied entry.

**The cost.** None.

**A log that already has such an entry,** from an earlier release, won every election and then committed nothing. Its replica now halts when it comes to send the entry, so another leads. After a restart the new leader's log replaces it.
`TestLeaderGivesWayAtAnOldEntryThatIsTooLargeToSend` shows the halt. This was not run on folders of that release.

**The tests** are `TestBatchIsChargedForAKeyInEachSpanThatCoversIt` and `TestNoEntryIsTooLargeToSend`.
