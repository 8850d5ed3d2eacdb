# `seam check` exited 0 with replicas unchecked

**Found by** an outside reading of the command's help, which admitted it.

**How it showed.** With a node down, the command printed `PARTIAL` and exited 0, so a script took the cluster for checked.

**The cause.** `--strict` was off by default.

**The fix.** It is on, and `--strict=false` gives the old exit code.

**The test** is the one in `cmd/seam/operate_test.go` that kills a node, and now also runs the command with no flag.
