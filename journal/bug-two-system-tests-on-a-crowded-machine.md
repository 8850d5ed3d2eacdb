# Two system tests failed on a crowded machine

Both failed once, in a run of CI beside much other work, at a load of 60 to 70 on 32 cores.

## `TestFailedSyncThenPowerCutLosesNoWrite`

Its set-up wants one sync to give EIO, and got "read-only file system": ext4's journal had met the refusing device. A sync whose data fails never reaches the journal, so by inference another file's sync fell in the same moment.
Other syncs now wait for that moment to pass. The fault, the load and the checks are as they were.

## `TestNearlyEmptyAccountsGetOverOneBurst`

147 transfers still failed 40 s after the burst. The cluster answered 540 to 1,300 a second of the 1,000 that were offered, and the failures had fallen from 2,800 in five seconds, so it was short of CPU and not in [the livelock](f36-nearly-empty-accounts.md).
The test is unchanged. CI no longer runs the system tests beside the others.
