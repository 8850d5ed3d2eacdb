# An answered transaction's pause was written in a race

**Found by** a run of CI on a crowded machine, under the race detector. No release had it.

**How it showed.** `TestTransactionsOnACluster` failed with a data race between `session.applied` and `Transaction.Pause`. At worst an answer came after the wrong pause.

**The cause.** Rationed writes gave each transaction a pause, which its parts raise as they apply. One that has failed, as when its caller has gone, is handed to another goroutine while parts may still apply.

**The fix.** A transaction that is done is not changed. The answer's other fields already had that guard.

**The test** is `TestLatePartLeavesAnAnswerAsItWas`.
