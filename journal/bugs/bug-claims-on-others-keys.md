# A limited client's waiting transactions held up those on other keys

**How it showed.** Both ways were found by reading, and then shown on stores with a scripted clock (P56, P35).

- A client that may write `a/` and `z/` waits for its own hold, with ten keys of both, and says that it is very old. No other client's transaction could then hold any key between the two.
- A client keeps 64 transactions waiting on its own keys, all very old. Other clients' requests then lost their place in line, so [the oldest might never get through](f45-oldest-gets-through.md).

**The cause.** A request with more than eight legs claimed the one span that covers them. And a range had one list of claims, from which the youngest were dropped, by ages that are their callers' word.

**The fix.** A request claims exactly its legs, which are in order, so two lists are compared in one pass. Each certificate has its own 64 claims in a range (`replica/claims.go`).

**The tests** are `TestWaitingTransactionClaimsNoKeyBetweenItsOwn` and `TestClaimedAgeTakesNoOthersPlaceInLine`. The mutant is `claims-by-certificate`.

**The cost.** A Prepare is compared with more claims, if many certificates have requests waiting in its range. Nothing stored or sent has changed.

**An age is still believed on the keys that its caller may write.** A node cannot tell a false age from one that was earned by waiting, and a caller can earn any, so neither a bound nor a signed ticket would take it away.
A bound would also make honest transactions all equally old once disks are slow. Such a caller can keep others from a key that it could as well delete.

## A second reader

This was only read. Comparing claims relies on legs being in order. Coordinators sort them, and a caller that does not only loses its own place, or overtakes on keys that it may write. The respelled mutant is caught.
