# A raised `snapshot.rate` took effect late

**Who found it.** The scenario `second-failure`, in a run of CI on crowded cores. Its logs showed two snapshots of 1.5 MiB that ended 23 s after the rate had gone from 128 KiB back to 256 MiB.

**The cause.** A sender keeps the time until which its bytes are paid for. It never pauses for more than 2.5 s, or the receiver would give up, so at a low rate that time runs ever further ahead.
A new rate left it as it was, and each chunk still waited 2.5 s. An operator who raised the rate to hasten a refill saw no change until the old debt had run out. 0.4 has the same code.

**The fix.** When the rate rises, what is owed is paid for at the new rate. `TestRaisedRateTakesEffectAtOnce` fails without that.

**A wrong guess.** That run failed for [another reason](refill-kept-a-node-unready.md). At first the scenario was blamed, and made to reset the rate for a node that was due a copy. That would have hidden the other bug, so it was undone.
