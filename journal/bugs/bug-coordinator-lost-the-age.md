# A coordinator that had just started took an old call for a new one

A repeat that was made in time can outlast its record, if it waits out a long outage. It carries the time of its call, so that the range refuses it.
Since nodes coordinate, the node turns that time into an age, by its own clock. The clock of a node that has just started reads 1, so the age was 0.
When the range then told it the time, the next attempt was dated as a new call, and could pay twice.

This was found by reading, and was not played on processes. `TestCoordinatorWithASlowClockKeepsTheTimeOfTheCall` fails without the fix: a call from 100 is sent on as one from 900.

A coordinator whose clock is behind the caller's now passes on the caller's time, if that is earlier.
Doing so always would be simpler. But a range whose time has run ahead of the clocks would then refuse every named transaction until they caught up.

A clock that is slow, but has passed the time of the call, still counts too small an age.
