# The manual's recipes were not safe as printed

**Found by** a trial of Seam as a payments ledger. None was a wrong answer from the store.

| how it showed | the cause | the fix |
| --- | --- | --- |
| With `request.keep=1m`, the tutorial's payment was repeated after two minutes. It paid twice, and overwrote its journal entry, so 140 left the account and the journal showed 70. | Its ID had no date, and nothing guarded the entry. | Every payment in the guides and in `examples/` has a date, and demands that its entry is new. |
| The tutorial's archival was declined for a late entry, and its second try got `REQUEST_ID_REUSED`. | Its ID was fixed, and a decline is final. | The ID has the pin's timestamp. |
| `seam config set request.keep=1s` was accepted in silence, and a repeat 10 s later paid again. | Nothing compared it with the 15 s for which a node retries. | That command and `seam start` warn of less than a minute. A refusal would have left no quick way to test forgetting. |

Both guards on the payment are needed. The condition stops a caller that has lost its date, but only until the entry is archived. The date holds for good, but only if the caller saved it.

Reading the other recipes for the same faults found three more.

- Run again after it had succeeded, the archival overwrote its own export with an empty file. If the export failed, the delete still ran. The file now has the timestamp in its name, and the delete waits for it.
- The Go example of archival scanned and then called `DeleteSpan`, which would lose an entry that came between. It now deletes on a condition.
- With a date, the programs in `examples/` would have retried `REQUEST_ID_FORGOTTEN` for a minute, and then asked to be run again. They now exit with 4.

**The tests.** `TestTutorial` has a late entry, a second try, and three repeats that come too late. `TestNoExamplePaysAgainOnceItsIDIsForgotten` does the last for the three programs.
