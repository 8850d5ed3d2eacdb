# A raised `snapshot.rate` took effect late

**Who found it.** The scenario `second-failure`, in a run of CI on crowded cores. Its logs showed two snapshots of 1.5 MiB that ended 23 s after the rate had gone from 128 KiB back to 256 MiB.

**The cause.** A sender keeps the time until which its bytes are paid for. It never pauses for more than 2.5 s, or the receiver would give up, so at a low rate that time runs ever further ahead.
A new rate left it as it was, and each chunk still waited 2.5 s. An operator who raised the rate to hasten a refill saw no change until the old debt had run out. 0.4 has the same code.

**The fix.** When the rate rises, what is owed is paid for at the new rate. `TestRaisedRateTakesEffectAtOnce` fails without that.

## The scenario was wrong too

It failed because a node that had lost power was not ready within 30 s. That node was the learner of two ranges whose copies queued behind two others on one sender, which is 48 s at the script's rate.
A restarted node is ready only once it [has been filled with every range that names it](f47-ready-too-soon.md#what-it-cost). Passing over such ranges was built in 9ce5f147, and taken out again: they had two voters, so the next reboot would have stopped them.

The limit is still 30 s, the dead node stays down, and every range must serve at the low rate. If the node is not ready after 15 s, and only if it is then a learner, the script now resets the rate.
