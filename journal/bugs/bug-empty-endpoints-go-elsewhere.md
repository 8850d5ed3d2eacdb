# An empty `--endpoints` sent a command to another cluster

**Found by** the independent test of the clients.

**How it showed.** A script ran `seam del-range --endpoints "$STAGING"`, with that variable unset. The command deleted the keys of the cluster that `SEAM_ENDPOINTS` named.

**The cause.** An empty flag was taken for one that was left out. So was an empty `--certs`.

**The fix.** Both are refused as invalid, but for an empty `--certs` beside `--insecure`. No other flag that takes a value falls back to the environment.

**The cost.** A script that relied on that must leave the flag out.

**The test** is `TestEmptyFlagDoesNotFallBackToTheEnvironment`.
