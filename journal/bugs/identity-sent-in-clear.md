# A private key went over the network in plain text

**Found by** an outside reading of the manual, which advised TLS and did no more.

**How it showed.** With `--insecure`, a restore, a standby, `seam open` and a salvage sent the identity of an encrypted place to the nodes as it was. Whoever listened could read every backup from then on.

**The cause.** Nothing looked at the connection.

**The fix.** The command's connections refuse any call that holds an identity, unless they have TLS, or the node and every endpoint are on the command's own machine. The guard is below all four commands, so none can forget it. `--identity-in-clear` lifts it.

**What it cost.** A script that restores an encrypted backup into a cluster without TLS on other machines needs that flag. A proxy on the command's own machine passes for a node.

**The test** is `TestIdentityLeavesTheMachineInClearOnlyIfAsked`.
