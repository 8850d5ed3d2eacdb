# A following backup stood still while nodes restarted in turn

**Found by** the independent test of the operator's tools, once. The cause comes from reading.

**How it showed.** With a node restarting about every second under load, a backup fell 51 s behind, with no error.

**The cause.** A node took a job over only after it had itself seen 2.5 s of silence, and more after each fruitless takeover. No node ran for that long.

**The fix.** A node that starts and finds itself named as the owner takes the job back at once. It costs nothing.

**The test.** `TestRestartedOwnerTakesItsJobBackAtOnce`.
