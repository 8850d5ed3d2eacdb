# A caller forges a Resolve of its own transaction

[The design](../decisions/transactions.md#what-is-not-done) admitted that a caller could forge a Resolve, and apply half of its own transaction (P29). That reproduces: Prepare two keys in two ranges,
and resolve one as committed and the other as aborted.

## What is now refused

- Forging a step of *another's* transaction, [which was the harm](f56-forged-steps.md).
- An outcome that writes a key twice, or beneath the attempt's own Commit, [which made replicas differ](f02-steps-out-of-turn.md).
- An outcome that leaves out what the range's own vote said. It could take a counter beneath its floor, overflow it, add to text, or touch an absent key into being. Such a write is now
  left undone, which `TestResolveThatDeniesTheVoteWritesNothing` shows. The check looks again at a value that was about to be replaced anyway.

## Why the rest cannot be refused

Two ways were considered. The home could sign its decision, or a range could believe no caller's Resolve and always ask the home. Either would cost every transaction, and neither would help.

Nothing but the caller's word says that two legs belong to one transaction. It can give each Prepare a different nonce or home, and then commit one and abandon the other. Every step of that is
one that an honest coordinator sends, for two transactions of which one was given up, so no range may refuse it. The keys, values, timestamps and holds that others see are the same as after the
forgery. Even a coordinator inside the node would not help, since the caller could leave the leg out of its request.

So a caller that forges its own Resolve has made a smaller transaction, on keys that it may write. Other callers' floors still hold, since a reserved add is admitted only if they survive
whatever becomes of it. `TestArbitraryStepsLeaveUnlikeReplicasAlike` checks that nothing which could once be read changes afterwards.

## A second reader

The argument is sound. Whatever a range could ask of the home, the caller gets the same keys, values and timestamps from two honest attempts, or from a transaction that has only some of the legs. Only a request ID's record
says more, namely that the whole was done, and a caller that is allowed all its keys can plant that or undo the writes anyway. So no check can take anything from such a caller.

## Two histories

| | the caller | what the nodes get | the right outcome |
| --- | --- | --- | --- |
| 1 | means one transaction on `a` and `z`, and wants half of it | a Prepare of `z` under one nonce, a Commit of `a` under another, and then nothing | both writes or neither |
| 2 | runs two honest transactions, and the first one's coordinator dies | the same | `a` is acknowledged, and must stay (P2); `z` never committed, and must not be written |

To refuse both is to refuse every transaction, since the Commit of `a` is one by itself. Asking the home about every Resolve would only make the caller use two nonces, and would cost each honest transaction a round.

So this is a limit, and not a bug that is open. The forger cannot write a key that it may not, break another's floor, change anything that was once read, or touch another's attempt.
`TestCallerGainsNothingByHalvingItsOwnTransaction` shows that the forgery and the two honest attempts leave the same keys, values and timestamps.

## Changed tests

That test replaces the expected failure `TestCallerCannotHalveItsOwnTransaction`, whose steps it keeps.

A further review agrees with the two histories, and with the change: the old test demanded what the second history forbids.
