# Tickets: the order of adds

## The problem

Under [add locks](add-locks.md), two adds to one counter could take effect in one order and get their timestamps in the other. A feed, a backup or a read of the past then showed a balance that was never true.
The simulator had found it twice, and both times its oracle was loosened to let such adds commute.

1. A transfer commits with a late timestamp, since one of its ranges is ahead, and shows on its other key. A second is sent after that, and gets an earlier one.
2. The second has its add lock first. The first then commits, and a write follows it on a third key. Only then does the second get its lock on that key, at a timestamp that is still the earlier one.

An exclusive lock orders its holders, and its grant carries that order into their timestamps. An add lock does neither.

## The options

All but the last were argued, and not built.

| option | why not |
| --- | --- |
| Take the timestamp from the clock, and wait out its error | No answer may depend on a clock. |
| Tell the counter's range the timestamp, beside the Commit | It cures the first case and not the second. |
| Ask each counter's range again once all locks are held | The answer must then be published there too, which makes two more rounds. Three transactions on two counters can still form a cycle, unless each waits for the other's publication. |
| Keep a transaction's other keys locked until its adds are versions | One lost home then stops every key that meets the fee account. Add locks were meant to prevent that. |
| A timestamp oracle in a range, as in Percolator | It is a fourth commit in a row, and all transfers would need one range's majority. |
| **A sequencer in memory, named in the locks** | Chosen. |

## The rule

A batch asks for a *ticket* once it has all its locks (R71). The ticket has some timestamps, all later than those of the sequencer's earlier tickets. The Commit proves that the locks were still held.
So the batch can be said to take effect at the instant when its ticket was issued, and batches that share a key have their timestamps in that order.

Such a service usually needs an election and a disk, so that there is only ever one and it never goes back. This one needs neither. It has a random name, an add lock records that name, and locks with different names exclude each other.
Between two sequencers the order therefore comes from the lock, as it does for exclusive ones. A sequencer that restarts is a new one. Coordinators that disagree about which to ask take turns with the key, and lose only time.

| question | chosen | and not |
| --- | --- | --- |
| How many timestamps does a batch ask for? | Its longest chain of transactions that cannot share one, four more, and twice its recent declines. Whatever does not fit waits for the next batch. | One for each transaction. There are only 156,000 in a second, and all coordinators now share them. |
| What about grants that come while it waits? | They are kept from it until it has run. | Marking each lock, which would have missed those of computed keys. |
| Who is asked? | The first node that answers, and [later the last that leads](../runs/transfers-on-many-machines.md#what-was-serial). After 100 ms it is the next, for a second. If that fails too, locks are exclusive for a second. | |
| What if one range's time is far ahead? | The sequencer begins again under a new name, once somebody asks who is not. | Following it, which would have every range's parts wait for the clock. |

The earlier rule, that a lock serves only the transactions which came before it was asked for, is gone. Receipts (R63) stay, for a lock that a salvage or an old disk has lost.

## What it costs

A batch waits for one round trip with no disk, except at the node that is asked. An add lock has eight more bytes. [The stages of a transfer](../runs/transfer-stages.md) have the time.
Timestamps within such a batch are 6.4 µs apart, where a quiet range's are 32.

## What checks it

The simulator's oracle is again what it was before add locks. The model has seven more scenarios, in which it looks for a cycle of real time and the keys' timestamps, and it finds one without each of six guards.
Its earlier scenarios take no tickets, and so show that floors, receipts and reads do not rest on a sequencer. There are six mutants.
Two of them survived the first versions of their tests, since a second guard happened to cover each. One test now puts the sequencer ahead of the ranges, and the other has real deadlines.
