# An attack on add locks and computed keys

A second reader, who had not written the code, looked for orders of events that break [add locks](../decisions/add-locks.md) or [computed keys](../decisions/computed-keys.md).

## What it found

| fault | kind |
| --- | --- |
| [Slow add locks starved gets, writes and declines](../bugs/slow-add-locks-starve-claims.md) | an outage of one key |
| [Adds behind a lost home's lock stopped the transactions on other keys](../bugs/deferred-adds-fill-the-memory.md) | an outage that spread |
| [Two lines of one account had the same commit time](../bugs/lines-with-one-commit-time.md) | a broken promise |

Reading found all three, and a script in the simulator then showed each. All are fixed. Nothing lost or doubled a payment, passed a floor or a maximum, or showed half a transfer.

## What was read, and held

| attack | why it fails |
| --- | --- |
| Overdraw by holders with different floors, or with negative allowances, in the order of Commits or of timestamps | A later holder is bound by every floor that is held, and an Unlock raises the closed timestamp above its adds. |
| Have a read that checks for changes miss a deferred add | That check is a current read, so it waits for a moment without locks. So do seals. |
| Hide a late version from a scan's seal, or from a feed that skips idle ranges | Even a bare Unlock that makes versions raises the closed timestamp, and a range with any record is busy. |
| Make replicas differ by the order of their records, or by a split, a merge or a restart | Deferred adds are sorted before they are packed, and records are saved under serial numbers. |
| Pass another session's add for a lost one, in an audit, a repeat or a salvage | Each asks for the grant too. A repeat under an exclusive lock still goes by the record's receipts. |
| Slip a write, a span delete, an archival, an expiry or an etcd transaction between add locks | Each waits for all locks, or takes an exclusive one. |
| Overflow through deferred adds, many holders or wide adds | A counter beyond 2^60 gets no add lock, and neither a wide add nor one with a maximum is quiet. |
| Send a replica of release 0.3 a flag that it does not know | A coordinator shares only at version 4, and a leader's new fences need an add lock or a deferred add. |
| Have a capture and an expiry both win | Both test the hold's key, so both lock it exclusively. The timestamp is fixed before the conditions are tried. |
| Write a computed key outside a certificate's prefix, or over another key | The key must begin with text, the certificate must cover that and any digit, and a key that exists declines it. |

## What was run

Add locks were forced in all of it, and all of it passed.

| run | size |
| --- | --- |
| `seam-chaos replay` with `--backup`, `--salvage` and `--strand`, before and after the fixes | 6 runs, 132,717 operations replayed |
| `replay` with damaged, cloned and restored disks, and with `--pins`, and `run` with every fault | 3 runs, before the fixes |
| The simulator's band of add locks, from seed 71,000,100,000 | 400 seeds, with 99,344 add locks and 52 restores |
| The simulator's bands of spans, regions, five replicas, pins and clean stops, which do not otherwise share keys | 20 seeds of each |
| `TestRepeatsUnderAddLocksAfterASalvageAreAnsweredTruly` | 100 new seeds, in which 243 parts had deferred adds |
| A bank of 1,000 Zipf accounts with a fee, on five nodes | 3 runs, 510,129 payments |
| The same bank while three nodes went from 0.3 to this release, one went back, and the cluster was upgraded | 317,932 payments |

The bank kept each account's acknowledged sum, repeated one payment in twenty, and had a feed check the floors and the total at every timestamp. Beside it ran gets, batch gets and snapshot scans,
and in two runs also current scans, single writes, adds with a maximum and payrolls. Two runs had kills, pauses, splits and merges. No call failed, and none took over 1.8 s.

The attack did not run the etcd API, `seam archive`, holds or limited certificates beside add locks in any test of its own.

## What costs only time

- **More homes can stop a busy key.** Each coordinator has a home, and the loss of any one's majority strands its locks. Quiet adds pass such a lock, but gets, feeds and repeats on that key wait, as does every add once spreading has ended.
- **One transaction that needs a key alone holds up its own coordinator's adds to that key**, since a session has one lock on it. Behind a stranded lock, that lasts as long as the transaction does.
- **A batch get of several busy counters** took 0.1 to 0.4 s at the median, where a get took 8 to 32 ms. It needs a moment at which no key has changed, or else a transaction that has them alone.
