# Letting names show a place's history

**The problem.** Two copies of a cluster can write to one place, and a restore must then refuse. The reader looked for evidence of a race, and passed if it found none.
That was [patched five times](../bugs/race-vouched-for-its-rival.md), and each reader found another way to hide the evidence. In a listing of histories, 65,278 of 633,852 restores passed unasked.
Nothing showed that a newest manifest was lost, either.

**The decision.** The reader now asks for proof of one history, and the proof is in names, which neither cold storage nor decay can hide.

- Changes already name the time that they follow. A full backup did not, and every hidden race had one in it or a partial manifest.
- So each manifest gets an empty receipt. Its name has the author and, for a full backup, the newest time that the writer had found in the place.
- A place has one history if each time follows the one before it. That is a total order, by induction, and needs no read.
- Where two neighbors are not so linked, a manifest must vouch for both by [its authors](copies-and-their-backups.md). That serves a round which was given up and landed late, two jobs of one place, and the full backups of 0.3 and 0.4.

One function, `History.judge`, now serves a restore, a standby, `list`, `verify` and a prune. It replaces `compareAuthors`, `requireNoBranch`, `requireNoRival`, `doubts` and `forkAround`.

| listing of two copies that write four manifests of three kinds | tried | races that pass in silence | sound places refused |
| --- | --- | --- | --- |
| with receipts: any subset archived or lost, with two authors or one | 82,944 | 0 | 0 |
| as 0.4 wrote them: any subset archived | 20,736 | 0, unless one copy wrote only partial manifests, before a full backup of the other | 0 |

Both rows are tests in `history_test.go`. A sound place with receipts is judged without reading any file.

## Other options

These were weighed, and not built.

| option | why not |
| --- | --- |
| The epoch or the parent's hash in the manifest's own name | Release 0.4 could not list the place, and operators' scripts go by those names. |
| The parent's hash inside the manifest | It cannot be read when it is needed. Two owners may also write one manifest with different bytes. |
| A conditional write of "the next after T" | It stops only new races, and not on servers that ignore the condition, or in a place that is synced back. |
| A random epoch for each unbroken run, with no times | A copy of a running machine has the epoch too. Times tell even those apart. |
| A link before each full backup, and a receipt after it | It closes the moment between a manifest and its receipt, with one more kind of file. A manifest without a receipt is read instead, and the next owner writes the receipt. |
| One receipt that moves along | The nodes need no right to delete. A receipt for each also shows the loss of a nightly full backup between two others. |
| Refuse an old place whose later full backup cannot be read | A sound place with one decayed manifest looks the same, and stored backups must go on restoring. It gets a warning. |

## What the listing caught

The first rule let any manifest vouch for a neighbor whose author it knew. A manifest that completes a partial one is written late, so its author's rounds have a long past, and it vouched for a copy of its own machine.
A skipped manifest of the same author must now be of the very time of a recorded round.

## The cost

Each round writes one more empty file, and a reader lists three kinds of names instead of one. A following job's own look lists only manifests, as before.
An operator who settles a race deletes the copy's receipts with its manifests. A place of 0.4 may get a warning that it did not get before.

A cluster still remembers 400 authors. If it has forgotten the one of a place's newest backup, it cannot tell that from a copy's, and records a fork. No name can help there, since the memory that is missing is the cluster's.
