# A review of request IDs and the public API

A tester who wrote none of it tried to make real processes pay twice or answer wrongly, after [IDs came to be found by themselves](../bugs/bug-redated-id.md) and [nodes to coordinate](../decisions/a-node-coordinates.md).

## What was found

- [A dropped ID that is dated anew](../bugs/bug-dropped-id-redated.md), which was known.
- [A coordinator that lost a call's age](../bugs/bug-coordinator-lost-the-age.md).
- [Four kinds of request that only seemed to work](../bugs/bug-ids-that-seemed-to-work.md).

## The storm

No storm followed a spilled write. `spilled-ids` sends each ID through two of Go, gRPC and HTTP at once, with a new date or none, and again much later. It asks for each one's status, and scans the keys.
Puts, conditional puts and deletes go through Go alone. Transfers go through all three.

At full size, with certificates, it made 43,544 operations across 954 splits and 756 merges, under ten kinds of fault. 2,134 IDs were seen to have spilled, and every check held.

But the short form also passed with the spill's mark ignored, since a full key that stays alone spills anyway. It now merges such keys by hand, and that change fails it with 477 violations.
Two more full runs, with those merges and no certificates, passed with 77,247 operations and 2,745 merges.

## What held

| Tried | Result |
| --- | --- |
| One ID over HTTP and then on the command line, for six kinds of write | one application each |
| Spilling with a limited certificate; on a key of 4 KiB; with a condition on a value of 1.5 MiB | served; no scan showed a further key |
| 14 calls over HTTP with a prefix, and as a reader | each allowed or refused as the guide says |
| 29 odd or malformed bodies and queries | no write that was not asked for |
| 13,900 transfers without IDs through a house account, with ranges of 32 KiB and 5 s of history | 2.4 MB were live. 5.9 MB were stored at the end, and 2.7 MB once the history had gone. No range held only records. |
| The Go client's exported names, against 9dd52c34 | none is gone or changed. `api/seampb` lost some, which the changelog now says. |
| The commands and flags, and the exit codes, errors and JSON fields of 28 command lines | only `range recover` is gone; three fields are new |

## What was left

- A date that is hours ahead is retried until the deadline, and ends as "unavailable". The message names the date.
- A transfer's status is `ABSENT` if the question gives a key, and an add's if it gives none. The guide says which to give.
- A query that spells one parameter both ways, as `key_bytes` and `keyBytes`, gets one of them, and is not refused.
