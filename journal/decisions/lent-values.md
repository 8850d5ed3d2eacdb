# Lost values in a salvage

A store that has lost values borrows them from other replicas, by key and timestamp. [values.go](../../internal/kv/salvage/values.go) has the code.

## The problem

A salvage knew one kind of damage, a span that cannot be read, and took that span from another replica. A value file's keys lie among those of every other, so [that lost readable keys](../bugs/salvage-dropped-readable-keys.md).

## The options

| option | why not |
| --- | --- |
| One span for each lost key, with no cap | Each span replays its range's log, and costs the restore two ranges. An outside test tried it, and 9,800 keys had not ended after three minutes. |
| Change replicas only where a key is lost | Two stores' losses alternate, so there are as many spans. |
| Have another replica give the lost keys' present values | If the store's log has an add to such a key, it still cannot apply that, and its whole range is in doubt. |
| **Lend the very version** | It was chosen. |

Only the last was built. The tables keep each lost value's timestamp, and a committed version is the same everywhere. The borrower puts it in the batch in which it replays its log, and is then as good as it was.

## The details that matter

- A lender takes from its own log only what is committed. A deposed leader may have given the same timestamp to another value.
- A lender that is behind may have lost values of its own, which its log needs. It borrows those first. The first version did not, and an outside test of it lost half of the keys.
- Only each key's newest version is borrowed. Replicas collect history at different times, so a loss there would often find no lender, and would put sound keys in doubt.
- A key that nobody can lend gets an older replica's value, or none, and its span may lack writes from any time. Up to 16 in a range are listed one by one. More get one span, whose other keys are kept.
- Every part of a request is replayed before the store answers, so a round finds all the logs that are stuck. The first version found one a round, and 256 ranges that died under load had not ended after 140 s. They now take 19 s, on crowded cores.
- A replica for which another does as well is passed over first, so nothing is carried while a whole one is left.
- The command fetches the values again for each request, and keeps none. So its memory follows one file of the salvage, however much is lost.
- A put with no condition does not depend on the value that it replaces. So a key whose log ends with one keeps that, even if nobody can lend.

## What is left

A replica that is behind cannot pass a merge whose right log was freed. It can still lend a lost value, so a bad page of a value file now costs nothing there. A bad page of a table takes its keys from that replica, [with the logged writes on top](../bugs/salvage-dropped-logged-writes.md).

A lender whose log needs a value that is lost on every replica lends nothing from there on.
A lost value that an applied entry of the log still has is not used, since an entry does not say which timestamp it gave.
