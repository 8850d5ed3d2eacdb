# Do the tests have teeth?

A passing storm says little about a guard that matters in one schedule out of millions. So each guard of R1 to R19, and the
sync before an acknowledgement, is taken out in turn, and a named test must fail. [table.txt](../../internal/testing/mutants/table.txt) has the table.

**Named tests, not a search.** Storms would need no names, but which seed reaches a schedule changes with every edit to the
core, and a miss shows only after thousands. A script reaches its schedule in milliseconds, so a mutant costs little more than
compiling it: 128 take 3 minutes on 12 cores of a shared machine.

**The first run.** The scripts had been written with the 121 mutants of that time in view, and all passed. Still, 16 were not caught:

- Five had no test yet. Four of those check a change's generation, which no schedule can make stale, as a leader has one change in
  flight. They are now tested directly.
- Eight scripts missed the schedule that they described. One released a Commit only after the install had begun, so the follower
  never admitted it. One wrote too little for a log segment to be freed. In the 8,000 ranges, a snapshot that was cut off was ended by
  its sender's cancellation, so the receiver's timeout never ran. Nothing but the mutants would have shown this.
- One was named a second test that could not see it, and one mutant was itself too mild: its extra write was never synced.
- One guard is a spare: Pebble syncs an ingest itself.

**What the simulator cannot see.** It has one thread, so the gate's lock, and the lock that makes a step exclusive, can be taken
out with no effect on it. They have small tests that stop a reader inside the gate.

**A bug.** A script for R19 did not settle with every guard in: see "An idle range forgot a follower" in [bugs.md](../bugs/earlier.md).

**Other seeds.** A transcript that depends on chance would change with any tuning. Run on 100 seeds, four scripts did, and were
mended to force what they had left to luck.

**Tests go blind.** After a day of changes to the core, all 276 mutants were run together for the first time. Three no longer compiled, and four
survived tests that still passed. A second run, a few commits later, had one more survivor.

| mutant | why it survived | what sees it now |
|---|---|---|
| `R17 hold` | A second reason to hold the log had been added, and covered for the first. | There is a mutant for each reason and one for both, and a script with the logs over their budget. |
| `members commit` | Voters now change through a joint configuration, and the entry after it carried the commit index. | A script that withholds that entry. |
| two of `operator` | Their tests ran the `seam` program, which is built without the mutant. | A test in one process. |
| `operator leaving-takes-no-learner` | An election came to end within the script's 5 ms, and the new leader removed the learner before it was looked for. | A script that holds the election back. |

The old scripts were left as they were. None of the survivors was a bug in Seam, and `make test` showed none of them: run all the mutants after any large change.

**Replacing the Raft library blinded four more.** None was a sign of a bug.

| mutant | why it survived | what sees it now |
|---|---|---|
| `R10 own-term` | An append now has entries of one term. The script drops the one with the first decision, so the second was never sent while it counted. | It counts again once the first is through. |
| `members take-over` | A leader repeats its request with each acknowledgement. The mutant dropped 6 requests in that test, and no transfer timed out. | A unit test. The guard still keeps a replica with a backlog from taking over. |
| `R18 align` | The crashes still leave a log behind its state, but Raft no longer needs the two to agree in order to start, and the run ends well. | A unit test, and a script that rebuilds a range. |
| `R19 withheld` | It had become too mild: it passed off a word as the last recorded incarnation's, which stops counting once another is logged. | It counts a plain majority, as it used to. |

**The whole table, at b8933a8.** Of 662 mutants, 643 were caught and 4 were spares. Two no longer compiled, `R2 expired` and `door admin-calls`, and
were written again. Thirteen survived. None was a sign of a bug, and most had come to stand behind a newer guard, so that only a test of the guard itself can see them.

| mutant | why it survived | what sees it now |
|---|---|---|
| `R16 sync-first` | Each ingest now deletes a slip that is in the memtable, so Pebble itself puts it behind the earlier writes. | Nothing: it is a spare. `R16 ingest-follows` takes out the sync and the slip, and is caught. Taking out the slip alone is not. |
| `R16 no-remnant-beside-a-leader` | The first script never came to need the guard. | A script that needs snapshots (771f652). |
| `R19 vote-named` | An answer now goes only to the process that asked, so the late vote never arrives. The script fails with both guards out. | A unit test. |
| `R19 stand-down` | The script held acknowledgements of index 13, and they had come to be of 14. It held nothing, so all knew of the record. | The script, mended, and a unit test. |
| `R21 kept-past-recovery` | A store is now deleted only if it has been released, and those of the test are not. It fails with both guards out. | Unit tests, with a released store and with a replica's copy. |
| `R3 applied-is-no-failure` | Its test runs the `seam` program, which is built without the mutant. | A unit test. |
| `frame checksum` | A frame's body now begins with its kind. The test's had none that is known, and were refused for that. | The same test, with frames of data. |
| `operator commands-hear-one-cluster` | A removal now names the cluster whose word it rests on, and the node refuses another's. | A test with one address that answers for two clusters in turn. |
| `door prefix-holds` | A listed nonce is now a hash, which no caller can use. The guard still hides the keys of homes. | The unit test of grants. |
| `identity newcomers-are-vetted` | The test's copy has been through a recovery, and is now kept out by its lineage. | A newcomer of the same lineage, which brings the endings of three copies. |
| `identity client-asks-for-a-voucher`, and `idle-client-asks-for-a-voucher` | The same. | A fake node that differs from its original only in its incarnation. |
| `identity removals-keep-the-lineage` | The mutant now makes every removal fail, and the test only wants one of two to. | A test in which one removal must succeed. |

Two tests were changed, and both are stricter. The script for `R19 stand-down` in `unrecorded_words` holds index 14, and now waits until it has held
something, so it cannot miss in silence again. Its expected output is the same. `TestAnyFlippedBitEndsTheConnection` flips the same bits in frames of the same sizes, which would otherwise be accepted.

**The whole table, at 231b6f77.** Of 702 mutants, 694 were caught and 5 were spares. The run of their tests with no mutant was stopped before it ended. Three survived a test that they name:

| mutant | why it survived | what sees it now |
|---|---|---|
| `identity own-store-is-not-disowned` | The node now finds its own store at the old address. | The same test, with a record of an address that is closed. |
| `identity old-disk-believes` | One of its two tests now passes without that guard. | The other, as before. |
| `R19 votes-carry-the-evidence` | Greetings now carry the same counts. | `TestCandidateWeighsWhatItsVotersHaveHeardOfOldDisks`, in which only the votes can. |

Each mutant leaves its packages in Go's build cache, 2 GB for 55 of them, and three full runs helped to fill a disk. So `make mutants` has a cache of its own, which it deletes.

**The whole table, once the last protocol had landed.** Of 906 mutants, 883 were caught and 3 were spares. Three no longer compiled, and were written again. Seventeen survived a test that they name. None showed a bug in the product, but one test had stopped testing.

| mutant | why it survived | what sees it now |
|---|---|---|
| `R37 minority-tail-decides`, `undecided-is-unknown` and `presumed-and-missing`; `R32 lost-leg-under-a-lock` | **`TestEveryStateOfAPaymentIsSettledSafely` had become empty.** Its clock counted in hundreds of nanoseconds. Once timestamps were rounded up, every grant was later than the payment, so no state of the search held a Commit. | Its clock counts seconds, and it fails unless each session pays in some state. It passes its 249,567 salvages of 992 states. Two short tests also see these guards. |
| `R3 latest-stamp` | The same rounding carried its record past the threshold. | The same test, in seconds. |
| `R2 marks-of-a-replaced-process` | Only the first of two stores ever disowned the other. | The same test, both ways round. |
| `R5 view-keeps-tombstones`, `R19 forgetful-and-gone`, `operator recover-asks-displaced-stores` | Not traced. | A unit test each. |
| `R7 newer`, `R19 silent`, `R22 copy-before-the-last-digest`, `identity old-disk-believes` | Not traced. | Other tests that were there already. |
| `R31 saved`, `identity replaced-before-gone` | One of two tests passes without the guard. | The other, as before. |
| `R23 slow-scan-waits`, `lasting pressed-neighbor` | Not traced. Both guard progress, and no answer depends on them. | Nothing did for a while. See below. |

**Those that were new or changed since ef3e152a.** Of 80, three survived. They and the two above are now caught. None showed a bug in the product.

| mutant | why it survived | what sees it now |
|---|---|---|
| `halt write` | The test's entries had no checksum, for which a replica now halts anyway. | The same test, with checksums. |
| `R33 room-for-each-share` | The other callers came too long after the flood. | The same test, with earlier ones too, and a unit test. |
| `R42 prune-oldest-first` | The test left it to the prune to report what its check had found. | The same test, which reports it itself. |
| `lasting pressed-neighbor` | The range had come to replace its full voter before it needed it. | The same test, with a second case in which no store can. |
| `R23 slow-scan-waits` | The range now pays for the test's one stall with saved time, so its fences are not brief. After four stalls the guard saves three attempts of six. | The same test, which now checks what the scan says that it needs. |

**The whole table, at 7826ae88.** Of 1,033 mutants, 1,013 were caught and 3 were spares. Seventeen survived a test that they name, and fifteen of those are now caught. None showed a bug in the product.
They were built without cgo, and their tests were not run with no mutant.

| mutant | why it survived | what sees it now |
|---|---|---|
| `fsync log` | By reading, a mark's parity mends the script's one unsynced page. | The same script, with large writes too. |
| `R1 read-up-to-closed` | By reading, its store was still empty, and took another path. | The same script, with a used store too. |
| `R19 ready`, `empty-copy-may-be-a-voter` | A node that has not caught up is not ready either. | The same tests, which require the reason. |
| `lasting ready-once-cleared`, `ready-once-durable`; `R22 durable-verdict` | Probably, marks now carry what was applied across a kill. | Tests that require the wait for the sync. |
| `operator mark-is-checked-too` | A removal that was called off is refused by itself. | A test in which another removal has only begun. |
| `P150 watch-follows-split` | Probably, the look into a stalled feed frees the watch. | The same test, which wants the event before that look. |
| `identity only-the-disowned-is-released` | One test slept a second, for work that comes once a second. | Both tests, which wait for that work. |
| `R21 nothing-deleted` | The proof refuses before Pebble opens. | A test with nothing vouched for. |
| `R36 hole-from-another-log` | Each filler was a minority's anyway. | A case with a majority that ends earlier. |
| `R17 durable`, `size backlog`, `identity replaced-before-gone` | Not traced. | A unit test each. |
| `R7 newer`, `R19 trust-is-lodged` | Not traced. | Nothing did, until each got a unit test: `TestOnlyANewerDescriptorDismissesAReplica` and `TestTrustIsSafeOnlyOnceAnotherStoreHasSavedIt`. Both guards are needed. |

**The whole table, at cdf00101.** Of 1,259 mutants, 1,248 were caught and 5 were spares. Six survived, and all are now caught. None showed a bug in the product.

| mutant | why it survived | what sees it now |
|---|---|---|
| `R13 timeout` | A transfer has no deadline while its last chunk is lent out, unless its sender is lost. The script loses none. | `TestNoTimeoutTakesDataThatIsLentOut`, which does. |
| `R28 joined-add-lock` | The range did read the wrong value. By reading, the simulated caller had given that attempt up, as it does after a random time. | The same test, which asks once. |
| `clock late-words` | By reading, a lone pause no longer stretches the timeouts, so the old words were never taken. | The same test, with a store that was delayed beforehand too. |
| `R17 sealed` | Probably, every track had been logged further by the time that the random test crashed. | `TestFlushedChangesHaveTheirRecord`, which crashes right after a flush. |
| `size records` | Records have got a second limit, which the mutant left in. | It takes out both. Each also has a mutant and a unit test of its own. |
| `memory released-once` | The second wipe panicked too, on a negative index. | The same test, which requires the reason. |

## The whole table before 0.4

It had 1,259 mutants at cdf00101, and took 50 minutes, ten at a time on crowded cores. 1,248 were caught, 5 are spare guards, and 6 survived. None of those showed a bug: five tests had stopped reaching their guards, and one mutant was stale.
All six are caught now. Mutants that were added later were run by themselves, and the table was not run again.

A first attempt was stopped after 170, since their builds had left 9 GB in the cache. Each now builds in a linked copy of it. The controls ran one after another, and now run side by side.
