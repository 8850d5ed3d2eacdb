# A recovery rebuilt what it had not shown, and reused timestamps

## How it showed

- `seam range recover` said that no range would be rebuilt. A second store was lost while the question stood, and the answer "recover" rebuilt every range.
- The only survivor had missed the last 20 s, and its clock was an hour behind. After the recovery a key's next version was earlier than its last,
  and one timestamp read two values.
- The check that the survivors agree on who they are passed beside a stray copy of a store with no replica (A7).

## The causes, and the fixes

**The command planned anew after consent, and carried out whatever it found.** It must plan again after each round, since nothing else records its progress.
Now every later plan must be allowed by the one that was shown: no new span, the same survivor, and no earlier time. Otherwise it stops. This took the place of the list of spans
that may start empty, and of the command's calling itself when losses turned up late.

**The new range's history began at the survivor's clock, just after a restart, with nobody to outvote it.** The command now reads the clocks before any store restarts, and
carries the time forward by its own monotonic clock. Three or more survivors decide by their median. With fewer, the command's clock is a second opinion, and the later is taken. If the
command's is over a minute ahead, one of the two is badly wrong, and the command refuses before it has changed anything.

**The check compared only the stores that some range names.** It now compares all that are not gone.

## What cannot be had

A survivor that was away knows nothing of the lost stores' last timestamps. In one history it was down for a second, and in the other for an hour, by which its clock is behind.
If the command runs on the same machine, both see the same disk and the same time. So the runbook says to run it on another.

## Tests

`TestRecoveryRebuildsOnlyWhatItShowed` and `TestLaterPlanMayLoseNoMoreThanWasShown`; `TestRecoveryRefusesTheLostPastWhateverTheClock` and
`TestOneWrongClockNeitherRevivesThePastNorLeapsAhead`; and `TestRecoveryFindsAStrayCopyOfAStoreWithNoReplica`, in which a stand-in plays the copy.
A real copy of such a store, tried once, was admitted as a restored disk before the command ran.

## What it cost

With one or two survivors, an operator's clock that is ahead can move the cluster's time by up to a minute, and one that is further ahead must be set first.
`RoutesRequest` has a new field, and the command, not the node, fills in `RecoverRequest.now`.

## Changed tests

The first report damaged a second store while the question stood, and waited for it to be gone. Since [F21](f21-damaged-store-without-its-successors.md) such a store is not gone without an operator, so that set-up never ends; it passed with this fix before then.
`TestRecoveryStopsIfItsPlanChangesAfterItAsks` takes its place on real processes, and restores the survivor's disk instead. `TestRecoveryRebuildsOnlyWhatItShowed` keeps the first case, a span that is lost after an empty plan, without the prompt.

## A second reader

The first report stopped in its set-up, where it waits for a dry run to show a loss. Since F21 the dry run only refused, as the damaged store was neither gone nor named. That refusal is right, but it left the operator to name a store
without seeing the cost. A dry run now also prints the plan as it would be with such stores named, and still fails. The first report passes again unchanged, and is here as `TestRecoveryGivesUpNoDamagedStoreUnnamed`.

It passes by that refusal, though, and no longer tests this fix. Of the two tests that do, neither is as strict as it was, and together they are. One has the new span without the command, and the other the command without a new span.
`TestRecoveryStopsIfItsPlanChangesAfterItAsks` fails if the command passes on no plan, which was tried by hand. It now also demands that nothing was changed.
