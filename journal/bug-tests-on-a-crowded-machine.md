# Tests that failed on a crowded machine

These failed beside much other work, at a load of 60 to 140 on 32 cores.

## `TestFailedSyncThenPowerCutLosesNoWrite`

Its set-up wants one sync to give EIO, and got "read-only file system": ext4's journal had met the refusing device. A sync whose data fails never reaches the journal, so by inference another file's sync fell in the same moment.
Other syncs now wait for that moment to pass. The fault, the load and the checks are as they were.

## `TestDisksThatRefuseWritesForAMomentKeepTheirStores`

Once, a lone node's store did not open again. The kernel's log shows that ext4 had aborted its journal and become read-only, and no store was set aside. In that case the test now mounts the disk again and restarts
the node, as an operator would. It still requires the same store, and every write.

## `TestNearlyEmptyAccountsGetOverOneBurst`

147 transfers still failed 40 s after the burst. The cluster answered 540 to 1,300 a second of the 1,000 that were offered, and the failures had fallen from 2,800 in five seconds, so it was short of CPU and not in [the livelock](f36-nearly-empty-accounts.md).
CI no longer runs the system tests beside the others.

It used to skip if the load before the burst was not carried, and `TestLostHomeHoldsUpOnlyTheKeysOfItsOwnTransactions` if its ranges did not spread. A bug could have caused either, so neither skips now.

## The scenario `elastic`, under the race detector

For 30 s it could not count the whole keyspace through the etcd API, while ranges split and merged about 15 times a second. Other requests were served, and no answer was wrong. The error does not name the call, so that it
was the count is an inference. It failed so in one run of CI, and again at a load of 137. It had been [seen before](black-box-check.md), but [a stalled scan is now kept away for longer](f59-shares-by-certificate.md), which may have made it likelier.
A trace has since shown [two causes](bug-wide-scans-after-a-stall.md), and both are fixed. The test is unchanged. Under the race detector the storms run alone.

## `TestClusterGetsOverTheBacklogOfAnOutage`

It measures what the cluster can carry, and then offers half of that for over a minute. On two cores of a crowded machine it got over the outage in 15 s, and from 30 s on carried ever less.
A run four minutes later measured a seventh of the first one's capacity, and passed. So the machine's speed changes by far more than the test allows for, though that was not measured during the failure.
The test is unchanged. The client's system tests now run before those that flood a node, and beside only the storms.

## The storms on two cores

`TestStormOfSlowNodes` lasts nine seconds, and must see 20 of most operations succeed. On two cores of a busy machine it fell short twice: once beside a compiler, and once beside `TestProgressWhileFaultsLast`,
with 19 swaps among 1,430 operations. Beside a lighter storm it made 36 to 53, among over 2,000. It is unchanged, and **can still fail there**.

Beside that compiler, `TestStormOfFiveNodes` failed the check that status tells the truth. For those 8 s the cluster split, merged and moved ranges as usual, but the run made only 4,586 operations in 50 s, and
the probe's count got no answer within its 2 s. Status does not report ranges that are merely slow, so **a starved cluster can still fail that check**.
