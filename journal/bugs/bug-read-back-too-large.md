# The drill of one full disk could not read its data back

**How it showed.** `disk-one-full` met every demand of its own, and then failed in reading everything back. It failed the same way at 59bf68e, before the later fixes.

**The cause** is in the test. It asked the etcd API for pages of 2,000 keys, and its values have 50 KiB. That is 100 MiB, and a node with the drill's memory refuses a response of more than 48 MiB,
and says to set a limit. The refusal is what keeps one request from exhausting a node, so it stays.

**Changed tests.** The read-back halves its pages after that refusal, and after no other. It still reads every key, at present and from every node's own replicas, and the
judge still fails a key that was not read back. No workload, limit or seed changed. The drill passes.

## A second reader

It is as strict. Each page begins after the last key of the one before, whatever its size, and every node is asked for the same page. The limits of time are unchanged, and a refusal of a single row still fails the run.
