# Can an append-only certificate change an entry, an encrypted place show a key, or a standby differ from a restore?

None did. Two lesser faults were found and fixed. The reader had written none of the three features, and used real processes on four crowded cores.

## The faults

| what was wrong | the fix | the test that failed before |
| --- | --- | --- |
| The manual promises an entry for whatever a certificate is refused. Dropping another's cursor left none. Nor did the calls of backups, restores and salvages, those that are for nodes, or the status. | Each has one. It names only the method, since a restore's request holds an identity. The console, the metrics and the profiles still refuse without one, and the manual says so. | `TestEveryKindOfRefusalReachesTheTrail` |
| `seam backup` could print a recipient with a time that it cannot restore. It happened if another command named that recipient meanwhile, or if this one named none while the new recipient's full backup was under way. In the first case seen, neither the old nor the new identity alone opened that time. | The command waits for that full backup too. | `TestBackupReportsOnlyATimeThatItsRecipientsCanRestore` |

## Append-only certificates

The promises: such a certificate creates a key once, and never changes or deletes one. A repeat gets its first answer. A refusal reaches the trail.

| what was tried | result |
| --- | --- |
| `put`, `del`, `add`, `transfer`, `del-range`, `import --overwrite`, `archive`, `policy set`, `config set`, `cursor drop`, `backup`, `restore`, `open`, `salvage` | Each was refused. |
| `import`, and `restore --prefix` with and without `--as` | They made absent keys, and kept the others. |
| Puts, deletes, adds and transactions over HTTP, and from Python and TypeScript | Each change was refused. In TypeScript they were sent together, and the good ones among them went through. |
| A request ID again with another value | `REQUEST_ID_REUSED` |
| `TestNoRequestOfAnAppenderChangesAnEntry`: 3,840 random requests, with nested branches, chains, open spans, ordered and archival transactions, computed keys that meet named ones, payrolls of 600 keys and reused IDs. `txn.spread-from` is 1, and every transaction but the payrolls pays a fee. | No entry changed. |

That test's first form did not notice when a spilled put lost its mark. The Go client spills by itself, so the node marks that transaction afresh. Only the public API depends on the mark being carried over, so the test now uses that too.
The etcd API was only read, and run through its author's tests.

`seam archive` writes its first part to the place before its delete is refused. That leaves a copy of live keys, as an interrupted run does.

## Encryption

The promises: no key, value, bound or setting shows. A place takes no clear text. A wrong identity fails before anything loads. A printed time can be restored by a new recipient alone.

| what was tried | result |
| --- | --- |
| A word in keys, values and request IDs, sought in 536 files of a following backup, and in an archive. The text outside the age files was listed. | It has only files' names. A data file's name is random, and a salvage's is hashed with a secret. |
| The identity, sought on a standby's disks and in its logs | It is not there. |
| Recipients replaced in the middle of a slow full backup | That backup needs both identities. With one, `restore`, `restore --prefix` and `verify` failed, and nothing was loaded. |
| The mark `encrypted` removed from an archive | An archival and a backup in clear text were refused. |
| An archive with two recipients' files, and one identity | Nothing was printed. |
| Identities with a byte order mark and CRLF, in UTF-16, from a pipe, or two in a file | They worked. |
| Identities in lower case, in quotes, after `KEY=`, in UTF-16 with no mark, cut short or empty; a folder; a recipient | Each got an error that does not repeat the key. |
| The tests of encryption, and of append-only certificates, under the race detector | They passed. |

Salvages were tried only through those tests.

## The standby

The promise: once open, it has just what a restore of its time has.

A cluster of three took spread transfers with fees and statements, puts of up to 60 KB, keys in order, span deletes, declined writes with request IDs, and keys that expire. Its backup was encrypted.
Twelve standbys of three nodes followed it in turn. Each lost a node and its command. Then `seam open --as-it-is` was killed within 0.1 s, with all the nodes, and was run again.

| the last round | runs |
| --- | --- |
| Changes, of which one file was missing. In one run the recipient had changed. | 6 |
| The whole state after a gap, with one file missing | 3 |
| Rounds went on, and ranges merged, up to the opening | 3 |

Each was compared with the image that a restore of its time loads: a scan, a read of each key that the place changed later, and the versions and request IDs in a new backup of the standby.
There were up to 90,000 keys and 60,582 request IDs. None differed, and `seam check` passed. Keys under the expiry policy were allowed to be missing, but not to differ.

In two runs the threshold for dated requests seemed 3 and 9 s too late. The comparison was wrong: a restore raises that threshold to the one for request IDs, which gives the same figure.
A print in the last two broken rounds showed that opening took back 4,786 and 4,290 entries, so the rounds were really half loaded. The one prune deleted nothing, since standbys' marks held the files. The scenario `standby` has prunes that do.
Two more runs were lost to the script, and compared nothing. In one `seam open` was refused a connection just after the nodes were started, and in the next the new nodes never listened. Their logs were not kept. Neither came back once the script waited for the nodes.
