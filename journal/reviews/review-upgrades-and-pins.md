# Do upgrades, settings and pins hold up on real processes?

A tester who wrote none of them ran the program of 9dd52c34 and this one, on four cores of a crowded machine. Each row is one run unless it says otherwise.

## The upgrade

One client's source was built against each release. It sent transfers, conditional transactions, adds, puts and span deletes, half with dated IDs, while ranges split and merged and `seam bench ledger --archive` ran.
Afterwards it repeated every request, a third with the date added or taken away. It required the first answer and timestamp, every put's version, every key, the balances at 60 past timestamps, and `seam check`.
A reboot was played by deleting a node's sync counter.

| what happened | nodes | requests |
| --- | --- | --- |
| Killed or stopped at different moments* | 1 and 3 | 1,897 and 1,630 |
| Killed at once | 3 | 4,297 |
| Rebooted before and during the upgrade* | 1, and 5 with TLS | 3,335 and 1,435 |
| The first majority had a node that was 5 s behind* | 3 | 5,373 |
| One wiped*; one wiped and another behind* | 3 and 5 | 331 and 7,441 |
| One came late*; one came after `node.dead-after`, first with the old program* | 3 and 5 | 20,009 and 36,031 |
| One went on running the old program | 3, with TLS | 11,012 |
| Node by node, as the old guide says | 3 | 7,568 |
| On to `nextversion`, back and on again, then `seam upgrade` amid a pause and kills, and a wipe | 3 | 40,874, and none failed |
| One dead and one rebooted, then salvage and restore: twice before any range had a leader, once after. Without the reads of the past. | 3 | 721, 434 and 5,455 |

\* The new program was also killed five times, within 1.2 s of its start.

None gave a wrong answer. With an archive taken away, `TestNoArchiveIsMissingOrChanged` fails, and `make test-rest` runs it.

## Settings and pins

- Five nodes kept 2 s of history under that load, through kills, pauses and a kill of all. 132 whole scans at a pin were identical, and one found every node down. Balances at six pins were right.
- `request.keep` went from 20 s to an hour while a node was down. All 22,771 repeats got their first answer.
- Within 20 s of the last pin's end, the history fell from 8.5 MiB to none.
- With no majority for the first range, and the other nodes restarted, all of 20 ranges served a pin.
- The simulator's pins meet clocks that are off by an hour at most. With `clock: true` added to their mix, which makes that years, 60 seeds from 14,000,500,000 passed, with 35,943 reads at pins and 778 replicas subsumed. No real process had a skewed clock.
- A client's certificate was refused `config`, `pin`, `audit`, `upgrade` and `doubt clear`. One that may read every key does see pins in `seam status`, and span deletes in `seam events`.

## What was found

| fault | fix |
| --- | --- |
| [Half of a transaction was told that it had committed.](../bugs/bug-half-a-transaction-after-the-upgrade.md) | Its outcome is unknown. |
| [`node.max-version=1` did not keep the way back open.](../bugs/bug-max-version-did-not-hold.md) | The node refuses. |
| A member that still ran 9dd52c34 only looked silent. No log had the message that the guide names. | Its peers warn, at most every 10 s. |
| `seam status` showed nothing while new request IDs got "outcome unknown". | Leaders gossip it, and it is a finding that names `seam doubt`. |
| `range.max-bytes=1,5GiB` set 15 GiB. | A comma may only group thousands. |
| At five spans a second, archival pushed any other delete out of the audit trail in three minutes. | The caller with the most entries gives up its oldest. |

A caller is a certificate's name on a host. Its port cannot count, since one delete reaches several nodes by several connections. So without TLS, a mistake made on the archiver's own host is still pushed out.

`make check`, with a warm cache, took 8 s with no edit, 16 s after one in `cli`, 41 s after one in `eval`, and 47 s after a rebase.

## Changed fault tests

- `TestOldFoldersOpenWhole`, on the two recovered archives, required the first answer for transactions from before the recovery. It now requires "outcome unknown" for exactly those. Keys, versions and all other answers are required as before.
- The scenarios `upgrade` and `upgrade-calm` have two more restarts, and passed.
