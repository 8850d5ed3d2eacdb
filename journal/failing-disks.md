# What a node does when its disk fails

A store that hits a disk error stops for good, and the node opens another in its place, keeping its port and its copy of
the directory. So etcd clients of that node are still served, from other nodes' replicas.

- **Corrupt:** the folder is moved aside and the node joins as a new store. Repair in place would have to know what was
  lost; an empty store needs no new code. With no peers it is left alone, and the node exits.
- **A failed write or fsync:** the store is opened again, as after a crash. Linux keeps the pages that it failed to write
  and marks them clean, so the node first asks it to drop the store's cached pages. That step is argued, not tested: the
  tests inject the error above the kernel.
- **Nearly full** (under an eighth of the disk, or 1 GiB): writes that add data are refused until there is room.

**Found on a real 300 MiB disk.** The test with a pretended disk passed. On a tmpfs, a node with default settings had
12 MB left within seconds of its first traffic, and never recovered. Pebble preallocates 1.1 times the memtable's size
for each write-ahead log (72 MB were allocated to a file of 412 bytes), and keeps several for reuse. The node now lowers
`node.memory` and `log.max-bytes` to suit the disk. The same run then used 44 MB under load, refused writes while another
file filled the disk, served reads meanwhile, recovered, and also restarted on the full disk, with no wrong answer.
