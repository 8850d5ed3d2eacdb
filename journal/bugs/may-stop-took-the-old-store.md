# `may-stop` waited for a store that had been replaced

**Found by** an outside test of quorums and membership.

**How it showed.** In a rolling restart, `seam node may-stop --wait` used up its whole wait, and failed with "now runs store A, not B". That node had once had a new disk.

**The cause.** The command looked up the address once. Its endpoint had just restarted, and had heard neither store of that address, so it could name the old one.

**The fix.** It looks the node up again in each round. Without `--wait` there is one round, so it can still refuse in that moment.

**The test** is `TestMayStopAsksAboutTheStoreThatNowHasTheAddress`.
