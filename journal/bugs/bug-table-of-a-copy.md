# A table from a copy of the same store could pass for its own

It is fixed as far as it can be. [The last section](#release-04) has the fix of what was left (`table-of-a-copy`), and the edge that remains.

**Who found it.** It was left by [the fix of stale sectors](f07-stale-sectors.md), and is shown on one engine.

**How it showed.** A folder was copied, and both went on. A table of the copy was put in the place of the original's, with the same name, size and first entry. The engine opened, and had the copy's keys.

**The cause.** A table's seal ties it to the engine's key, its name and its size, and a copy has the same key and gives out the same names.

**The fix.** Each run of an engine begins its file numbers at a random distance, of up to 2^36, beyond those in the folder. Two copies then give out different names, and a table that is renamed fails its seal.
Pebble takes the number from a file that it is shown as it opens, and that is on no disk. No format changes. These had been considered before:

| option | why not |
| --- | --- |
| Keep each table's salt in the manifest | The manifest is Pebble's, and has no place for it. |
| Put a random ID of the run in each seal, and keep a list of the runs | It changes the format of tables, and the list is one more file whose damage would make every table look foreign. |
| Compare the last entry too | Tables that differ only in between would still pass. |

**What it cost.** Names have 18 digits. A machine that is cloned with its memory goes on in the same run, so its tables are still told apart only by their size and first entry.

**The test** is `TestTableOfACopyIsFoundThoughItBeginsAlike`, which was the expected failure. The older tests of twins now fix the seed, so that they still meet tables of one name.

## The tables of earlier releases

These keep their names until they are compacted, but each has always had a random salt. The engine now notes the salts of such tables beside its receipts, when it first opens with them. Each later start compares them
before any compaction can run, and a salvage takes a table with another salt as lost. That costs one step after an upgrade, and a read of each such footer at a start. The test is `TestTableThatAnEarlierReleaseWroteInACopyIsFound`.

**A table that was swapped before that first start cannot be found by its store.** Take a folder whose table holds a balance of 100, and give it the copy's table, which holds 999. Take another whose own history wrote 999.
An earlier release kept only a table's name, size, bounds and sequence numbers outside it, and those are alike. Once the logs have been truncated, the two folders can be the same in every byte, and the second must open.
Only the other replicas can tell, so for a cluster's only node no fix is possible.

The notes are also compared whenever such a file is opened, which covers a swap under a running node (`TestTableThatIsSwappedUnderARunningEngineDoesNotOpen`).
What ef3e152a writes after a node is taken back to it has long names. The log's last frame shows that it ran, and every table is then noted (`TestTableThatACopyWroteAfterARollbackIsFound`). Each costs one more read of a footer.

## A swap before the upgrade

[A second reader](../reviews/changed-fault-tests.md#the-showings-that-no-fix-is-possible) pointed out that a node with peers could compare its replicas before it serves. It now does.

A store that an earlier release was the last to run writes the file `UNCOMPARED`. Each of its replicas then votes, but answers no read and takes no write until another voter has given the same digest of its values at a recent time.
That is a plain read, so the peer may still run ef3e152a. If none agrees, the range is asked for a verdict, and the wrong replica is rebuilt. Locks may be released meanwhile, or no recent time could be read.
A node's certificate may now ask for that verdict, as an admin's could.

**The cost.** At its first start after an earlier release, a node and its peers read all its data once. It is not ready until then, and takes no leaders unless it has got no further for 20 s. With 100 small ranges that took under 2 s,
and no write of a rolling upgrade failed. If all nodes are upgraded at once, each range waits for its comparison. So does a replica with a lock that cannot be released, or with no live peer.

The independent test of upgrades ran most cases once, on crowded cores. With 500 MB a node was ready in under 2 s. With 1,000 ranges it took 11.7 s, against 1.1 s without the comparison,
and requests waited as long if all nodes were upgraded at once.

**The test** is `TestValueThatWasSwappedBeforeTheUpgradeIsNeverServed`. It changes a value in a folder of ef3e152a under good checksums, which is all that such a table does. It replaces the expected failure on one engine, which no engine could pass.

## Old versions and request IDs

That digest covered only current values, so a read of the past or a repeat could still get the copy's answer. A replica must now match a peer's in three reads, all of which ef3e152a answers:
the digest at its GC threshold, every change since, and the records of request IDs. The first two fix what a read at any time gives.

The node fetches the last two and hashes them, since ef3e152a has no digest of them. A difference counts only if a second reading gives the same two sums, with the same threshold of records.

| option | why not |
| --- | --- |
| Wait for the range's own check, which covers everything | A leader that runs ef3e152a cannot be asked for one. Every range would stop as its leader moved to an upgraded node, until its turn came to be read. |
| Send that leader an objection, which makes it check | It logs a difference that nobody has seen, and disputes a healthy range if a replica is away or is a copy. |
| A new kind of digest | The first node to be upgraded has no peer that knows it. |

**The cost.** Records come only together with the values, so a peer now sends the node all its data once. With 200 MB under load, on four crowded cores, a node was ready after 4 to 14 s. With 20 MB it took 1.2 to 8.4 s.

**The tests** are `TestOldVersionThatWasSwappedBeforeTheUpgradeIsNeverServed`, which was the expected failure, and `TestRequestIDThatWasSwappedBeforeTheUpgradeIsFound`.
On real processes, a node with a changed old version passed beside two of ef3e152a before the fix, and was withheld after it.
To look for false alarms, clusters of ef3e152a were rolled forward, back and forward again under transfers, declines and span deletes. Some had kills, ranges of 1 MiB, 10 s of history and 20 s of request IDs. There was none, and no write failed.

## What is left

No read of ef3e152a gives the records by which a client's own retries are known, when it has named no request ID. Locks are compared only by the versions that they leave, and a version that is dated after the comparison is not seen.
So a table that differs in nothing else passes until the next consistency check. That matters to a call or a transaction that was under way when the node stopped, and still is when it leads, or if the copy's clock was ahead.
`TestRecordOfACallThatWasSwappedBeforeTheUpgradeIsFound` is expected to fail.

A fix is possible: it is the first option above, and would end upgrades without downtime. It was not built. For a cluster's only node [none is possible](#the-tables-of-earlier-releases).

## Release 0.4

Nodes of ef3e152a (0.2) are no longer peers, so the objection to the first option has gone. A replica now waits for the range's own check, whose digest covers records, locks and every version.
It asks its leader for an urgent one, asks the other voters for their digests of that entry, and answers once one matches. The comparison by reads (`ops/admin/match.go` and `node/inherit.go`) is deleted,
with the node's draining and the right of a node's certificate to report a difference. No data crosses the network any more.

| option | why not |
| --- | --- |
| Count the data as a copy, so that the lineage asks for a check and hears of its end | That check waits its turn, at 4 MB/s, and needs every voter. A full stop would last up to an hour, and for good with a node down. |
| The leader tells each replica that it has matched | A leader of 0.3 would never do so. It does run an ordinary check when it is asked, and answers any voter's question. |
| Compare nothing, and leave it to the periodic check | Three cases that 0.3 withheld would be served. |

`TestRecordOfACallThatWasSwappedBeforeTheUpgradeIsFound` was the expected failure, and passes unchanged.

**The cost.** Three real nodes of 0.2 with 1,001 ranges and 50 MB of values were killed, and started with 0.4 on three cores. All had compared everything after 7.1 s. That is one run.

**Two cases are edges of the fault model**, and [the guarantees](../../docs/guarantees.md) say so. A cluster's only node has no peer.
And a folder that 0.3 has already compared by reads no longer shows that it was ever inherited: its file `UNCOMPARED` is gone, and compaction renames its tables. To compare every folder of 0.3 would hold each node
of a rolling upgrade for the paced checks of its 0.3 leaders. What could be left in one lasts until its range's first periodic check under either release, which takes an hour on average.
