# What a node does when its disk fails

A store that hits a disk error stops for good, and the node opens another in its place, keeping its port and its copy of
the directory. So etcd clients of that node are still served, from other nodes' replicas.

- **Corrupt:** the folder is moved aside and the node joins as a new store. Repair in place would have to know what was
  lost; an empty store needs no new code. With no peers it is left alone, and the node exits. No copy is ever deleted.
- **Senseless:** an entry or a record cannot be decoded or applied, though its checksums hold. That is a bug or bad memory,
  and a bug is on all three replicas. So the node exits and touches nothing. [hostile-writes.md](hostile-writes.md#why-not-stop-only-the-range)
  says why it does not halt that range alone.
- **A failed write or fsync:** the store is opened again, as after a crash. Linux keeps the pages that it failed to write
  and marks them clean, so the node first asks it to drop the store's cached pages. That step is argued, not tested: the
  tests inject the error above the kernel.
- **Nearly full** (under an eighth of the disk, or 1 GiB): writes that add data are refused until there is room.

**Pebble and a failed sync.** It panics if the folder cannot be synced for a new log or a new manifest, but a flush must not
record a table after that sync has failed. The first fix hid the failure from the logs' handle alone, and knew that handle by
the order in which Pebble opens them. A separate folder for the logs would have named it, but not the manifest's, which is in
the tables' folder. Now no handle is told apart: every failure is hidden and fails the engine, which from then on writes no
manifest and removes nothing that one may name. The folder is left as by a crash at that moment (`enginefs/failstop.go`).

**Found on a real 300 MiB disk.** The test with a pretended disk passed. On a tmpfs, a node with default settings had
12 MB left within seconds of its first traffic, and never recovered. Pebble preallocates 1.1 times the memtable's size
for each write-ahead log (72 MB were allocated to a file of 412 bytes), and keeps several for reuse. The node now lowers
`node.memory` and `log.max-bytes` to suit the disk. The same run then used 44 MB under load, refused writes while another
file filled the disk, served reads meanwhile, recovered, and also restarted on the full disk, with no wrong answer.

## Waiting for room

Pebble repeats a failed flush or compaction at once and for ever. On a full disk that took a core, and whatever waited for the flush
(`Open`, a stalled commit, the shutdown behind it) waited for good.

**Compactions** now pause from a failure until the next `Tidy`. Pebble's own knobs do not serve: it reads its limit on concurrent compactions only when the
tree changes, so a limit of 0 would never be lifted; and its scheduler cannot be wrapped, only written anew. So the pause is in the file system, at the
creation of a compaction's output, where Pebble holds no lock. My first version slept, which the core may not.

**A flush** cannot be paused, since somebody waits for it. Its failure now fails the engine, as a log's does. Pebble still retries, so a failed engine lets
the next try write its tables to memory. No manifest ever names them. `Open` then returns, and is closed like any failed engine.
`TestDiskMayFillAtAnyWrite` fills the disk at each write in turn, through two openings.

**A node** that cannot open its store for lack of room serves its probes and metrics without one. It tries again every 5 s, and within half a second of
the disk gaining room. Exiting would have been simpler, but a supervisor's restarts would hide the one metric that says why.
In `disk-full-start` it took under 1 s of CPU in 20 s and 70 MiB, exited 13 ms after SIGTERM, and opened its store 0.3 s after space returned.
