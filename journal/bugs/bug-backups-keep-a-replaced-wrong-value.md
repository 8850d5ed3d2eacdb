# Backups kept a wrong value after its replica was replaced unchecked

**Who found it.** A reading of [the fix for a replica that is found wrong](bug-backups-keep-a-mended-wrong-value.md).

**How it showed.** On three real nodes, one replica's value was changed on its disk under good checksums, and the cluster was backed up to ten places. That node was killed, and came back with an empty folder.
`seam check` passed, and so did another backup to each place. Three of the ten restored the wrong value. Six did when the node kept its folder, and was refilled by a snapshot.

**The cause.** A backup took each page on one replica's word, and only a verdict made it begin anew. A replica that is dropped or refilled gets none.

**The fix.** A page is written only once [two replicas have given the same](../../internal/serve/backupapi/agree.go). If they differ, another decides. If none does, the round fails and is tried again. A range's only voter is taken at its word.
Pages can end at different places, so they are compared as far as the shorter goes. That leaves out the records which either replica has let expire, and those that vouch for no write.

**Weighed, and not built:** treat every voter that is dropped or refilled as one that was found wrong. Each move or long restart would then cost a full backup, and a long repair could keep any from ending. The backups until then would still be wrong.

**What failed.** The first attempt counted a range's voters by the route that the read had used. A route that works is never renewed, and one from the cluster's first second named a single voter. The leader is now asked whenever the route leaves no other.

**What it costs.** Everything is read twice, and crosses the network once. A backup waits while only one of a range's replicas can serve it. It needs cluster version 3, since ef3e152a's pages may differ.
These are of three nodes on three shared cores, with 500,000 keys of 200 bytes in 1,000 ranges, and a `backup.rate` that never binds. Each build was run once.

| | one replica | two |
| --- | --- | --- |
| three full backups | 0.8 to 0.9 s each | 1.2 to 1.5 s |
| their processor time | 1.7 to 1.9 s | 2.8 to 3.5 s |
| processor time in 15 s of following an idle cluster | 2.8 s | 3.5 s |
| a following backup's greatest age, with no fault | 2.7 s | 2.7 s |
| with a node killed | 3.7 s | 3.2 s |
| with a node paused, twice | 3.4 and 3.7 s | 6.1 and 3.7 s |

No two pages differed in 80 s of 75,000 requests, with kills, pauses, splits and merges.

**What is left.** Two replicas agree on a wrong value if one was refilled from the other. A check then finds them, or else it is `wrong-replica-refills-others`. Nothing guards a page in the memory of the node that writes it, between the comparison and its checksum.

**The tests.** `TestBackupHasNothingOfAWrongReplicaThatWasReplacedUnchecked`, and those in `backupapi/agree_test.go`.
