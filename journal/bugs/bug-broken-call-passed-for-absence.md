# A call that broke off passed for a store's absence

**How it showed.** A [review](bug-flaky-identity-tests.md#a-second-reader) found it. Before a node declares a damaged store gone, it calls that store's address, in case its folder was only a copy.
The store was declared gone if the call was reset, met a failed handshake or another version of the protocol, or could not be made at all. A running node ends calls in such ways when it is crowded, or while its store reopens.

**The cause.** The code listed the errors that show nothing, which were timeouts, and took all others for absence.

**The fix.** It lists what shows absence instead. The node asks whoever is at the address for its store, and does so of every host that the name leads to. Another store must answer, or they must all refuse the connection.

**The test** is `TestOnlyAClosedPortOrAnotherStoreShowsThatAStoreIsAbsent`, five of whose cases fail without the fix. The mutant is `broken-call-is-no-absence`.

**The cost.** If a node moves during its refill, and its old address no longer resolves, cannot be routed to, or is held by a proxy or another program, the damaged store is left to `seam node remove --force`.

**What is left.** A firewall that rejects a connection looks like a closed port, and so does an original that is stopped. The other proofs cover those: the peers know of no later start, and every range does without the store.

## A second reader

Real nodes had a store damaged, plainly and behind TLS and a proxy that resets a call when its node is down. Each declared the old store gone by itself, within two seconds of the refill. One that moved meanwhile, and left the proxy at its old address,
refilled and left the old store to an operator, as the cost above says. If a name leads to several hosts, another store at one of them is enough, though the rest are silent; the other proofs cover that too.
The two mutants whose patterns changed still take out the same guards.
