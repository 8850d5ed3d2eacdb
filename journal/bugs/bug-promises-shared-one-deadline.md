# All promises to a founder shared one deadline

**How it showed.** A review of [the promise that is kept on disk](bug-promise-to-a-founder-was-forgotten.md) started nine nodes whose data folders took 0.7 s for each sync. `seam init` failed after ten seconds, every time and also with `--force`,
and said that a node which was well had stopped answering. Before that fix it had founded the cluster. It also failed once, with `--force`, when four nodes were promised to a founder that was paused.

**The cause.** A founder claims the nodes one by one, and had ten seconds for them all. That limit was half the term of a promise, which no longer has one. Each claim had been a round trip, and now took two syncs, or three seconds to ask a silent founder.
Each new attempt needs new promises, so a repeat on slow disks got no further.

**The fix.** Each node has ten seconds of its own. The caller's deadline bounds the whole.

**The test** is `TestEachNodeHasItsOwnTimeToPromise`, which fails without the fix. The nine slow nodes now found their cluster.

**What is left.** The time still grows with the nodes: those nine took 26 s, against 15 s before promises were kept. The order is what keeps two founders from waiting for each other, so more or slower nodes need a longer `--timeout`.
