# The fleet, after Raft was replaced

## The questions that need more than one machine

Each was written down before its machines were rented.

1. **Does a server among 48 do 85% of what one among 12 does?** Each needs cores of its own, and 48 with their drivers need about 250.
   The same machines then rehearse the full job at half its size, so that the large fleet is not spent on mistakes.
