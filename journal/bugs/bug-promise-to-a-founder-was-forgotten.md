# A promise to a founder was forgotten

**How it showed.** A [review](bug-flaky-identity-tests.md#a-second-reader) found it. One `seam init` claimed a node, recorded its cluster, and crashed before it had told anybody. The node restarted, and a second `seam init`
founded another cluster with it. When the first founder returned there were two (P50).

**The cause.** The promise was kept in memory, and for twenty seconds. So no restart was needed either: the first founder had only to be down or paused for that long.

**The fix.** A promise names one attempt of one founder, is written to the file `PROMISE` before it is given, and has no term. When a rival claims the node, the node asks the first founder.
If that has a cluster, the node joins it. If it has none, and that attempt is not under way, the node is free. Silence frees it only with `--force`.
A node also no longer forgets after twenty seconds that a cluster has come looking for it.

**The tests.** `TestPromiseBindsWhileItsFounderIsSilent` fails without the fix. `TestPromiseEndsOnlyOnceItsFounderHasGivenUp` and `TestOperatorMayBreakAPromiseToASilentFounder` show the two ways out.
The mutants are `promise-outlasts-the-process`, `promise-outlasts-silence` and `promise-binds-during-the-attempt`.

**The cost.** Each node but the founder syncs one small file during `init`. If an `init` fails and its node is then lost or moved, the next needs `--force`, and says so. If that node answers, the next no longer waits twenty seconds.
`Greeting` and `Welcome` each have two more fields.

**What is left.** The founder is asked by its address. If it has moved with its cluster, and an empty node has taken that address, that node's answer frees the promise, as it would if the address were a seed's.

## A second reader

Real processes were killed during `init` in 57 runs, once the first promises were on disk: the founder, another node or all, with three or five nodes, some with TLS, proxies or a second `init` beside the first. Some founders were wiped, and `init` was then
run again at any node. No run made two clusters, or needed `--force`, and 55 became whole. In the other two the founder was wiped after the others had joined, while it had the only replica of the first range. That was no different before,
no write had been acknowledged, and `seam range recover --allow-empty` with the founder's ID ends it.

The sync made [`init` fail for good on many slow disks](bug-promises-shared-one-deadline.md), which is fixed. A founder that has failed to write `CLUSTER` holds its promises until it restarts, even against `--force`, and the refusal now says to restart it. No existing test was changed.
