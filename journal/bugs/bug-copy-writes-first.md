# Copies that back up first take the place

This bug is open.

**Who found it.** The independent test of the fixes to backups.

**How it showed.** The nodes were stopped, and their folders copied. A drill started the copies before the real nodes came back, and could reach the backups. The real job then failed, and a restore gave the drill's state.

**The cause.** [The check for copies](bug-copies-back-up-to-the-real-place.md) lets the first writer win. Until the real cluster has written, the place and the job look the same to both.

**What was done.** The real job now ends with an error that names the cause, where it had waited for good.

**What was considered, and not built.** A job could wait for a command once all its nodes have new addresses, or run on copied folders. But a drill may have the same addresses, and a real cluster that was moved has the same signs, and would lose its following backup.
A fix needs the operator to say which of the two is real.

**The test** is `TestCopiesThatBackUpFirstLeaveThePlaceToTheRealCluster`, which is expected to fail.
