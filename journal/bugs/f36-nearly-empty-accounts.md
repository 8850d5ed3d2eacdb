# One burst on nearly empty accounts was a livelock

**How it showed.** Eight nearly empty accounts carried 1,000 transfers a second with ease. After one burst of 5,000, transfers failed for as long as the load lasted (P35, X16).

**The cause.** A debit that cannot be reserved must have its counter alone. It spared younger reserved adds for a third of their patience, and that patience
grows, up to 5 s, each time that a transaction is barred. A call is sent away after a second, so in the end the oldest never got to wound anybody. The
client meanwhile [let in ever more](f35-backlog-of-an-outage.md).

**The fix.** A reserved add is spared for a third of the usual patience, whatever its own, and the window narrows while attempts are barred. The burst is now gone within 5 s, and nothing fails.

**The tests** are `TestOlderRequestWoundsAReservedAddHoweverPatient` in `kv/store`, and `TestNearlyEmptyAccountsGetOverOneBurst` in `client`, under the tag `system`.
The mutant is `wound-reserved`.

**The cost.** A distant client's reserved add is recovered sooner when an older request waits for its key. Its next attempt keeps its age, so it still gets through.

## A second reader

It changed no existing test. The review read the rule against the new claims of F45, and found nothing: a wounded add keeps its age, and only an older request wounds it.
