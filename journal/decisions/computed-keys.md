# Keys that hold a sequence number or the commit time

**This is a design and a model. It is not built yet.**

## The problem

A statement should come out of a scan in order. Today only a line's value can hold its account's sequence number, and in one trial 145 of 200 lines were out of place.
The key should hold the number, or the commit time. But a transaction locks its keys before it runs, and it learns those only as it runs.

## The options

None of them has been timed.

| option | what is wrong with it |
| --- | --- |
| Let the account's lock stand for its lines | The lines' range knows of no lock, so its resolved timestamp moves on. A line then lands beneath it, and a feed or a backup misses it. The model shows this even if the line is written at the instant of the Commit. |
| Lock the account, and then the key | It is right for a number, but holds a hot account for one more commit. For a time it is circular: the Lock can raise the timestamp, which changes the key. |
| Write under a fixed key, and rename it later | Readers and feeds see both keys. |
| Lock the whole prefix | It is right, but takes every range of a long statement, and stops reads of old pages. |
| **Lock the prefix's tail** | Chosen. |

## The rules

1. The transaction locks a span, from a guess at its key to the end of the text that precedes the first computed field. It asks for that with its other locks. The guess is the last number that the coordinator saw,
   or a recent closed timestamp. With no guess, it locks the whole prefix.
2. Its timestamp is later than that span's grants and earlier uses, as for any key. It computes the key after that, so nothing is circular. Two lines under one prefix therefore never have the same commit time, and R29 does not apply to them.
3. If the key is not under a lock that the session holds, the transaction does not run. It locks a wider span and tries again. So no answer depends on the guess.
4. The line goes in the part of the piece that holds it. The other pieces may be given up at once, since nothing in them was read.

Gets, scans, fences, feeds and the resolved timestamp need no new rule, because they meet an ordinary span lock (R26 to R28). A sequence number is a read of the account, so it needs an exclusive lock there, and not an [add lock](add-locks.md).

The coordinator does change. Today a transaction can only empty a piece, and a party shares one. A piece's part must also carry puts, and a key that another transaction names inside the span must see them.
A request's record must list the computed key, so that a repeat can return it and R32's proof can ask about it. Permissions and the limit on a key's length can be checked beforehand, from the prefix and the fields' fixed widths.

## The model

`lines_test.go` in `internal/testing/model/sessions` has an account, and a statement of two keys in two ranges. Its scenarios put lines beside a scan, a get, a plain write, a merge, a fast clock and changes of leader.
[add-locks](add-locks.md#the-model) has their states. The one with two sessions was not searched to its end. A check fails without the lock of rule 1, without the grants of rule 2, and without rule 3.

A span is modelled as a lock on each of its two keys. So it leaves out a piece that a split divides, a party's order within one piece, repeats, conditions on the computed key, and a counter that is deleted and starts its numbers again.
That last case would overwrite old lines, so such a put should fail if its key exists. It is then a read of that key, which the lock covers.
