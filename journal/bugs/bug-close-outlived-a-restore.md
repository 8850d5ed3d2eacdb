# A Close that outlived a restore left half transfers

**How it showed.** A tester who attacked [the fix for votes](bug-votes-outlived-a-restore.md), on real processes, backed up three nodes under 300 callers, let them serve for under a tenth of a second, and put the backup back across a reboot.
The accounts no longer summed to zero (P29, P30), in six runs of six with frozen nodes and in three of five with stopped ones. Once, four transactions with dated request IDs applied twice.

**The cause.** A Close passes on what ranges have said too, namely that every hold is resolved, and it named no incarnation. The backup had the decision and a hold. The client resolved the hold, and delivered its Close after the restore.
The home forgot the decision, so the restored hold's leader was told that the attempt was barred, and dropped a leg of a committed transaction.

**The fix.** A Close keeps the incarnations that its attempt had heard of before its first Prepare. If it goes alone it names them, and a store in another incarnation refuses it.
It rides only on a Commit that names the same ones, and the Inquire that stands for such a Commit does not carry it. A leader's own Close names none, since a restore ends the process that would send it.

**The test** is `TestCloseThatOutlivesARestoreForgetsNoDecision`, which delivers the Close in four ways. The mutants are `close-outlives-a-restore` and the two after it.

**One more of the kind.** With that fix, one run of the tester's script in seven confirmed a transfer of which the restore had left nothing. A coordinator that finds a hold gone sends Awaits, and those named no incarnation either.
A test of that path gave the same wrong answer. They now name one, a refusal has the coordinator ask the home again, and the Close waits for them.
The test is `TestAwaitAfterAResolveConfirmsNothingThatARestoreLost`, and the mutant is `await-outlives-a-restore`. The tester's two scripts then passed all of eleven runs.

**What it cost.** A Commit within one range names no incarnation, so it no longer carries Closes. They wait up to 0.8 s for another Commit, and then go alone.
After a reboot the home's leader closes the decisions whose Closes it refused, 3 s later. Nothing that is stored or applied has changed, and no message has a new field. An older client, or an older leader, is not protected.

**The attack.** A tester who did not write the fix found nothing in 10 runs under ordinary faults and 19 restores, on real processes. The same checker found the bug in both runs on the build before. By reading, a leader from before these fixes would take the question for a Commit, so the test of upgrades starts after them.
