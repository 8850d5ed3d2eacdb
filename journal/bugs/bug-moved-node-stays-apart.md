# A node stayed apart after every address had changed

This is fixed. It cost time and no data.

## How it showed

In [the check after the last fixes](../runs/promise-checks.md) (N12), five nodes were started at new addresses, with all five in `--join`. One saw the others as silent, and they it, for 49 s and again after a restart. No log said why.

## The cause

The failure detector knows a store at the address where it found it, and neighbors for news are picked from those. But the news lane was dialed at the store's address in the roster, which only news corrects,
or a direct connection with that store. A node that joins exchanges state with one peer, and learns of the rest from that. It then dialed its three neighbors at their old addresses, and they dialed it at its old one.
A greeting reached each, and found it alive already, so no other exchange followed.

So a node stayed apart if neither it nor its first contact picked the other as a neighbor, which depends on their IDs. Of the five stores in that run, the one that stayed apart and the first in its list are the only such pair.
The reboots had no part in it.

## The fix

News is dialed at the address where the detector found the neighbor.

## The tests

`TestNewsReachesANeighborWhereTheDetectorFoundIt` never ends without the fix. `TestClusterMeetsAgainAfterEveryNodeHasMoved` is the whole case. With that run's IDs and a bound of 10 s, 8 of 100 trials
left a node apart before the fix, and none after it.

## The cost

None.

## A second reader

By reading, the dial still names the store, so another at that address is refused as before. Nothing was found.
