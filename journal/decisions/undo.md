# The undo of a delete

[The bug](../bugs/bug-undo-drops-an-earlier-loss.md) asked for three things: no lost value may be passed over, a counter must keep its sequence, and a second run must do no harm.

## A key that has lost several values

| option | why, or why not |
| --- | --- |
| Add the lost counters up. | It is right if the later life began from 0 by an add, and doubles the money if somebody put the balance back by hand. The history does not say which. |
| Refuse the whole undo. | One such key would keep a million others from coming back. |
| **Put back the latest, name the others, and exit with 3.** | Chosen. The command prints the `seam add` for each counter, with a request ID, so the operator decides and cannot add twice. |

## The sequence

A put or a touch takes `least_version`, which needs cluster version 5. Writing a key until it reached its version needs no new format, but takes a million writes for a busy account.
A counter that has begun again is touched up to its lost version, or its payments would stay declined whatever the operator added.
At version 4 the undo names such counters and leaves them absent. Once they were back with version 1, a later run could not tell them from counters that had begun again.

## A second run

It must tell "put back, and paid since" from "begun again", or it would advise an add of money that is there.

- A request ID alone is forgotten after a day, and says nothing when the key is deleted a second time.
- The first design gave the key its old time of creation. That names the life, and not the value: after a restore from last night's backup, the undo took the stale balance for the lost one.
- So a key that is put back gets **the lost value's timestamp plus one** as its time of creation. No other write can give it that, since a delete must come between.

The request ID is still needed, for a hold that is put back and then rightly voided. Nothing is left of that key to carry a mark.

The ID has the delete's time as its date. Without one, a run a day later brought that hold back. So an older delete is refused, unless the operator says with `--first-undo` that it was never undone.

## A restore that undoes no delete

At first `seam restore --prefix` also named each counter that had been created since its backup, and advised the add. A test showed that this doubles a balance which an undo or a later backup has put back.
It knows of no loss, so it now only fills absent keys. Nor does it know a counter's last version. It adds one for each microsecond since the backup, since sequence numbers may skip but not repeat.

## What it costs

A row of an undo takes a read and a write, where it took a write. An undo leaves a request ID for each key.
