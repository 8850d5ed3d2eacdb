# The fleet, after Raft was replaced

## The questions that need more than one machine

Each was written down before its machines were rented.

1. **Does a server among 48 do 85% of what one among 12 does?** Each needs cores of its own, and 48 with their drivers need about 250.
   The same machines then rehearse the full job at half its size, so that the large fleet is not spent on mistakes.
2. **Does the full job hold its limits on 300 servers, and its promises through power cuts, a destroyed machine and a lost zone?** A server takes
   0.4 of a core at that rate, and its machine as much again. So it needs 100 machines of 4 cores, and only whole machines can lose power.
3. **Do 1,000 nodes pass a merge storm and the promise check?** 300 idle processes already take a good part of 32 cores, and the check has each node serve callers.
