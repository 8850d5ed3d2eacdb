# A salvage loses the writes that no surviving store can read

This is [outside the fault model](../../docs/guarantees.md#outside-the-fault-model): every disk that had the write has lost it. Its expected failure has been deleted.

It is `salvage-of-damaged-stores`, and was left by [the salvage of stores that cannot open](bug-two-stores-cannot-open.md#fixed-the-salvage-lost-what-they-held). The report lists every span that it touches.
`TestSalvageKeepsAWriteThatEveryStoreHasLost` was expected to fail.

## What was readable, and is now saved

- **A store that had lost its key gave only its log,** though every table was sound. The key is now worked out from the manifest.
- **A bad page of a log cost that frame, and often all after it.** Parity now rebuilds the page.
- **A young cluster that had lost every engine gave nothing,** though its founder's log went back to the first entry. That log is now applied to an empty range.
  That needs a new field of the file `CLUSTER`, since the entries of 9dd52c34 mean something else, and nothing in them says so. A cluster that an earlier release founded does not have it.
- **A cluster's only node gave nothing,** [since it exited](bug-only-node-could-not-be-salvaged.md).

`TestOnlyNodeIsSalvagedThoughItsStoreCannotRun` shows the last two.

## Why the rest cannot be

Each case has two histories that leave the same readable bytes, and in which the key has different values.

| what is lost on every store that had it | the two histories |
| --- | --- |
| The write itself | It wrote one value, or another. |
| An earlier entry of its range | A log holds requests, and not their outcomes. The lost entry used the same request ID, or locked the key, or emptied the account, and the write was refused. Or it did not, and the write was applied. |
| The value that it adds to or compares | That was one number, or another. |
| The manifest with its copy, or a table with the store's own records | A value in a sound table is live. Or a span delete or a snapshot had removed it, which only the lost file says. |

A salvage could guess in the last three, but it would then make payments that were refused, and bring back keys that were deleted. It keeps to a state that the range really had, and the old folders stay for an operator.
