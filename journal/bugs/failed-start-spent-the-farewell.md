# A start that failed spent the farewell

**Found by** [the attack on farewells and floors](../reviews/attack-on-farewells-and-floors.md), before any release had farewells.

**How it showed.** One node of three was dead. Another stopped cleanly, was started with a wrong `--cluster`, and was then started rightly. Its ranges stopped, and only a salvage would have ended that.
In 0.3 the sync counter would have proved the disk, unless the machine had rebooted.

**The cause.** A start takes the tokens first, under a name that it keeps in memory. The proof reached the sync counter only once the engine and the log had opened, which can take long.
Any error or kill in between lost the only proof, since the stop had blanked the counter.

**The fix.** The start moves the proof to the sync counter as soon as it has it. The next start on that machine is then a restart of the process.

The proof is moved and not copied. The first fix kept it in memory too. A second process, on a snapshot of the disk, could then have resumed by the counter, while the first found the counter in use and resumed by its proof.
The code before it had the same hole, if an opening failed after it had set the counter, and was tried again. That was found by reading, and has no test.

**What is left.** A start that is killed with too few grants has spent those. So has one that fails on a machine with no sync counter.

**The test.** `TestStartThatFailsKeepsTheProofOfTheStop`.
