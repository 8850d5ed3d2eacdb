# A salvage dropped keys that could be read, and crawled

**Found by** an outside test of damaged disks.

**How it showed.** Two survivors had each lost one value file, with no key in both. The salvage left out 75,000 to 107,000 of 200,000 keys. With 256 ranges it had not ended after a minute.

**The cause.** A salvage described damage as spans. A lost value file takes keys from all over a store, so each was a span, and after 256 the last took in all the rest of the range.
The plan went through every range once for each span, and each round found the damage of only one range in each file.

**The fix.** [A store borrows its lost values](../decisions/lent-values.md). The plan judges a store's damaged replicas together, and a round looks through all the parts of a request.

**The tests.** `TestSalvageKeepsEveryValueThatSomeStoreCanRead` and `TestOnlyCommittedValuesAreLent`.
