# A damaged store was gone without its successors

**How it showed.** B could not save its list of peers while its range moved from ABC to BDE. It was then damaged, and A was restored. C and A revived ABC, and returned an overwritten value (P3, P12).

**The cause.** B's node declared its old store gone at once, with a list of stores that lacked D and E. A gone voter is excused after a survey, and the survey did not ask them.

**The fix.** A damaged store counts as a wiped one. Its node declares it gone only once every range has confirmed that it no longer names the store, and sends the stores that they do name with the mark. So nobody but an operator excuses a voter.
The first of the two ways to disown a store is deleted (`Folder.Disown`, `Current`), and a new store takes no mark from its folder's last one.

**The test.** `TestDamagedStoreIsNotGoneWithoutItsSuccessors`.

**What it cost.** If one store is damaged and another node of its range reboots before the range has replaced it, the range waits for `seam node remove --force`. That includes a power cut which damages one disk. It looks exactly like
one damaged disk and one restored, where going on loses writes ([F25](f25-two-doubtful-disks.md)). A node that restarted during its refill left the old store to an operator, [which is fixed](bug-replaced-but-not-gone.md).

## Changed tests

`TestNodeDisownsOnlyWhatItRanItself` tested the deleted function, and now tests each guard of the one that is left. Four mutants went with the deleted code; the tests of damaged copies in `internal/node` are unchanged. `TestNewStoreKeepsOnlyAddresses` no longer expects the folder's own mark to be kept.

## A second reader

On real processes `PEERS`, `CLUSTER`, the engine's manifest and key, and the log were each damaged, with and without a reboot of that node. It came back by itself every time, also when all three processes were killed.
After a reboot of all three, one damaged store stopped the ranges until an operator removed it, as the cost above says. [No rule can tell that from a loss](../decisions/undecidable-disks.md#x13-a-reboot-while-another-voter-is-away).

`TestNodeDisownsOnlyWhatItRanItself` is **as strict** for the code that is left, with a case for each guard. `TestNewStoreKeepsOnlyAddresses` is **stricter**.
Of the deleted mutants, `old-copy-disowns-nothing`, `silence-disowns-nothing` and one of the two `store-that-answers-is-not-gone` guarded code that is gone, and `disown-own` was put back.
`only-the-current-is-released` guarded a rule that still holds, so it is back as `only-the-disowned-is-released`, which the same test catches.
