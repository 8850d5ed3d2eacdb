# An etcd client stays with a slow node

This bug is open.

**Found by** a reading of [what the journal had admitted](../slow-machines.md).

**How it shows.** Leaders leave a node that is slow but answers. An etcd client that is connected to it goes on sending calls there.

**The cause.** The client's library chooses the connection, and the node does not send it away.

**No fix** was built.

**No test** shows it yet.
