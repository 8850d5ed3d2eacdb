# Pins on history

## The problem

A slow scan at one timestamp failed after `history.keep`, and so did any attempt to get back what a mistaken delete had removed.
Each range's leader raises its own GC threshold, and must not ask anybody first.

## The rule, and merges

R38 has the rule. `TestModelOfPinsWithMerges` enumerates two keys whose ranges split and merge, one pin, four times, and leaders that act on copies of any age:

| pins cover | checked against the horizon at creation | merges check | states | with a broken pin |
| --- | --- | --- | --- | --- |
| all keys | no | no | 476 | 114 |
| **all keys** | **yes** | **no** | 270 | 0 |
| a span | yes | no | 770 | 50 |
| a span | yes | yes | 720 | 0 |

A pin on a span breaks when its range merges with a neighbor that has collected further. So merges would have to abort, and the ranges at a pin's edges would stay apart.
A pin on all keys needs no such rule, and reconciliations and backups read most keys anyway. Pins on spans can be added by the last row.

## The horizon rises on demand

A job that raised it on a timer would write to an idle cluster for ever, and would have to choose among nodes whose `history.keep` differs. Instead a leader that is held back says so, and its node's next poll carries the raise.
That delays collection by a poll, and by up to a twentieth of `history.keep` or 5 s, whichever is less.

## Refusing old reads

A read that is older than `history.keep` has always been refused, even while its data lasts. A node that has not heard of a pin must not do that to the pin's readers.

| option | against it |
| --- | --- |
| Refuse only before the GC limit | On an idle cluster the horizon stands still, and nothing is ever "compacted". |
| Ask the first range before refusing | The read would wait for the system keyspace. |
| **Refuse only by a fresh copy that was asked for after the timestamp** | The creator of a pin of the past must wait out the copies that lack it: 3.5 s. |

The last rests on time, but only for whether an error is given. Data is guarded by R38 alone. A clock that is off by over a quarter of a second, or an answer from a leader that was just
deposed, could have a node refuse a read at a new pin until its next poll, if the pin is already older than `history.keep`. The simulator later showed the second, which is [fixed](../bugs/bug-poll-of-a-deposed-leader.md).

A covering timestamp alone was not enough for a pin of the present: a leader whose clock is behind could commit a later delete before it. So the creator reads every range at the pin, which closes them.

## Without the first range

Collection must pause, since a node cannot tell a lost majority from being cut off. A time limit short of the longest pin would break pins, so the limit was 25 hours, and is a week since there are [cursors](cursors.md). By arithmetic, nothing stops soon:

| | at the defaults |
| --- | --- |
| span deletes are refused | at about 450,000 in one range: a day of five a second |
| disks fill | the run below kept 0.36 MB a second on each node, at 5,000 requests a second. At 100 times that load it is 130 GB an hour on three nodes. |

## Runs

120 seeds from 14,000,000,000 simulated 2 h 24 min, with 11,848 splits, 10,127 merges and 10,402 snapshots. They answered 79,378 reads at pins, and none failed.

Three processes and the driver shared three cores, with `history.keep=10s` and `log.max-entries=100`, under `seam bench ledger --rate 5000 --archive` for two minutes. A pin was held for 58 s, while each node in turn was killed and restarted.

| | |
| --- | --- |
| seven scans at the pin, of 238,496 keys | all alike |
| the ledger | 595 merges, no error, no wrong answer |
| history on one node | 6.7 MB before, 27.6 MB at the end, 6.7 MB five seconds after the drop |
| `seam pin create` | 20 ms with 3 ranges, 65 ms in that run, 341 ms with 5,204 idle ranges |

The main job was not run at its full rate under a pin.
