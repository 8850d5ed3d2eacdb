# What a node does when its disk fails

A store that hits a disk error stops for good, and the node opens another in its place, keeping its port and its copy of
the directory. So etcd clients of that node are still served, from other nodes' replicas.

- **Corrupt:** the folder is moved aside and the node joins as a new store. Repair in place would have to know what was
  lost; an empty store needs no new code. With no peers it is left alone, and the node exits. No copy is ever deleted.
- **Senseless:** an entry or a record cannot be decoded or applied, though its checksums hold. That is a bug or bad memory,
  and a bug is on all three replicas. So the node exits and touches nothing. Halting only that range would cost less, but
  needs a new state in every replica's lifecycle for a case that no test has yet met.
- **A failed write or fsync:** the store is opened again, as after a crash. Linux keeps the pages that it failed to write
  and marks them clean, so the node first asks it to drop the store's cached pages. That step is argued, not tested: the
  tests inject the error above the kernel.
- **Nearly full** (under an eighth of the disk, or 1 GiB): writes that add data are refused until there is room.

**Pebble and a failed sync.** It panics if the folder cannot be synced for a new log or a new manifest, but a flush must not
record a table after that sync has failed. The first fix hid the failure from the logs' handle alone, and knew that handle by
the order in which Pebble opens them. A separate folder for the logs would have named it, but not the manifest's, which is in
the tables' folder. Now no handle is told apart: every failure is hidden and fails the engine, which from then on writes no
manifest and removes nothing that one may name. The folder is left as by a crash at that moment (`mvcc/failstop.go`).

**Found on a real 300 MiB disk.** The test with a pretended disk passed. On a tmpfs, a node with default settings had
12 MB left within seconds of its first traffic, and never recovered. Pebble preallocates 1.1 times the memtable's size
for each write-ahead log (72 MB were allocated to a file of 412 bytes), and keeps several for reuse. The node now lowers
`node.memory` and `log.max-bytes` to suit the disk. The same run then used 44 MB under load, refused writes while another
file filled the disk, served reads meanwhile, recovered, and also restarted on the full disk, with no wrong answer.
