# A node spoke for the time before it had met a peer

## How it showed

A machine restarted with its clock ahead and no network. It refused reads of a moment ago as too old, and set `Client.Now`, so that a request dated by it was refused for a year (F13; P18, P39).

## The cause

A store's clock began at its machine's wall clock.

## The fix

It begins at the last timestamp that its replicas have committed, and stands there until [two machines have voted](f10-one-clock-moved-the-time.md). So it calls nothing too old that it still has, and answers
reads of the past with no majority (P19). A node that is unsure sends 0 for the time, which clients pass over. Founding and recovery need a time when there may be no second machine, and ask for the store's guess by name.

## Tests

`TestOneWrongClockDoesNotCallThePresentTooOld` and `TestNodeThatIsUnsureOfTheTimeTellsClientsNone`.

## What it cost

A client that has met only unsure nodes goes by its own machine's clock, as one that has met none does. `RoutesResponse` has a new field for the guess.

## Found in review

- A new store's clock shows 0 until its first vote. Its node's own client gave that birth to the steps of etcd's transactions, which were refused as invalid, for good.
  It now gets the earliest valid one (`TestNodeThatHasNeverKnownTheTimeGivesItsOwnClientABirth`).
- A recovery took the later of two survivors' guesses, so one clock that was ahead moved the time. It now takes the earlier, or the command's clock if that is later
  (`TestOneWrongClockNeitherRevivesThePastNorLeapsAhead`). A lone survivor's clock that is ahead is still believed: it cannot be told from a command's that is behind,
  going by which would reuse timestamps, and the survivor then serves by its own clock in any case.
- A recovery restarts a survivor as the only voter of the ranges that it rebuilds. It led, and went by its own clock, before it had heard the other survivors, so a clock that was 20 s ahead moved the time.
  In a cluster of several machines a store now gives them 3 s to be heard first (`TestSoleVoterThatStartsWaitsForOtherMachinesClocks`). That costs such a store up to 3 s of writes if they are all down.
  A sole voter that stays cut off for longer is still believed.
