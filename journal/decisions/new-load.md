# Spreading a new load

A hot range splits sooner the hotter it is, and its halves start out hot. Ranges leave overloaded stores several times faster while those have about twice
the mean load. A new load now reaches all of nine servers in about 10 s, where it took about 30.

## The problem

With default settings, 300,000 new accounts are a few ranges on three servers. Of 30,000 requests a second, those three still had over three quarters after 14 s.
Every step waited for the one before.

- A range had to be hot for 5 s before it split, however hot, and its right half took another second to find out that it was hot too. Four halvings took 20 s.
- Ranges stopped splitting at 2,000 requests a second, which was a whole server's share. They could not be dealt out evenly.
- A range left an overloaded copyset with a chance of at most 7% a second. That gain was chosen for gossip that is 4 s old.
- It left only once all three stores were busy, so leaders had to be evened out first.

## What changed

| | before | now |
| --- | --- | --- |
| time that a range must be hot | 5 s | 5 s divided by how many times too hot it is |
| load at which it splits, below `range.split-load` | half the mean store's, down to 2,000, from seven stores on | a third, down to 1,000, from four stores on |
| gain of a move for load | 0.07 | up to 0.52, as the stores' load goes from tolerable to twice the mean |
| gain of a transfer for load | 0.07 | up to 0.17 |
| a copyset is overloaded | if each of its stores is busy | also if it is, without its busiest store |

A range whose keys only rise, as a journal's do, still waits 5 s. Splitting cannot divide its load, and it would otherwise split every second.

## Results

Nine servers and a driver, each on its own rented machine, with a new cluster for each run. The load is skewed, and every answer was checked. An even spread
gives the busiest three servers 33% of the requests. The rows are in the order in which they ran.

| | the busiest three have under half after | their share at 15 s | write p99 of the whole run | of its worst second |
| --- | --- | --- | --- | --- |
| a gain of 0.37 for moves | 11 s | 38% | 8.1 ms | 15 ms |
| 4c569aa | 34 s | 71% | 7.3 | 49 |
| a gain of 0.37 | 16 s | 51% | 9.2 | 19 |
| 4c569aa | 26 s | 89% | 9.4 | 76 |
| a gain of 0.37 | 10 s | 41% | 8.7 | 13 |
| as it is now | 9 s | 36% | 8.6 | 11 |
| as it is now | 11 s | 41% | 10.1 | 26 |
| as it is now | 9 s | 40% | 8.1 | 13 |

**The p99 does rise a little.** It is 5 to 9 ms in the first seconds, on three servers, and 7 to 12 while ranges move. It stays at 7 to 11 for the 20 s that were watched after that, and a
cluster that has long been spread has 6 to 7. The old code's median second was lower, since it moved less, and its worst seconds were much higher. The cause was not traced.

## Wrong guesses

The same extra gain for transfers as for moves made things worse. A transfer takes effect at once, so many leaders jumped on the same old facts, and then jumped back.
In placement's model, where facts are up to 5 s old, with six seeds:

| extra gain for transfers, for moves | seconds until a hot span is spread | transfers |
| --- | --- | --- |
| none | 45 to 100 | 122 to 147 |
| 0.3, 0.3 | 57 to 117 | 191 to 307 |
| 0.1, 0.3 | 19 to 57 | 106 to 173 |
| **0.1, 0.45** | 18 to 43 | 113 to 173 |

Calling a copyset overloaded whenever its mean load was high enough moved 258 replicas in the model of a steady load, where 120 are allowed. One hot key is enough to raise a mean.

## From 12 servers to 48

The aim was that a server does 85% as much among 48 as among 12, with skewed keys. **It was missed, in one run that a crash spoiled.** Forty-eight machines of 4 cores ran first four clusters of 12 at once,
and then one of 48, so both sizes had the same machines and the same 16 drivers. Each server was held to 2 cores, to leave the others to the network's tunnel. Each rate ran for 14 s.
No request failed, and no answer was wrong.

| requests a second for each server | write p99 in the four clusters of 12 | among 48 |
| --- | --- | --- |
| 10,000 | 9.6 to 14 ms | 14 |
| 17,500 | 13 to 15 | 22 |
| 25,000 | 17 to 24 | 59 † |
| 32,500 | 20 to 24 | 1,269 † |
| the peak, twice | 73,000 to 94,000 requests a second | 40,000 and 46,000 † |

† One of the 48 had crashed. It opened a table that held nothing but a range deletion, whose filter has no bytes, and did so again at each start. That is mended.
Later two more died of it, before the runs could be repeated.

At the same p99 a server thus did 54 to 70% as much, and at the spoiled peak about half. What held the 48 back was one copyset, whose busiest store took 44,000 writes a second against a median of about 6,000.
The crashed server belonged to it, and no range with a silent voter moves for balance, so that load stayed. The likely source is the journal's tails, which each run begins anew in one range. They are the same
part of all writes in a cluster of any size, and a run of 14 s is hardly longer than they take to spread. The median server used 1.1 of its 2 cores.

So this measured a new load on a damaged cluster, more than scale-out. It needs runs of a minute, which [came later](../runs/fleet.md).
