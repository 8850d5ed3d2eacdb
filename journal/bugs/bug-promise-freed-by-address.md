# An empty node at a founder's address freed a promise

**Who found it.** It was [known from reading](bug-promise-to-a-founder-was-forgotten.md).

**How it showed.** A founder recorded its cluster, and moved before it had told a node that had promised to wait. An empty node took its address, and said that it was founding nothing. A second `seam init` then founded another cluster.

**The cause.** The founder was asked by its address, and any answer counted.

**The fix.** Only the founder's own store frees a promise, or a node that has itself discarded that store as unused, as after a power cut. Any other answer counts as silence.

**The test.** `TestEmptyNodeAtTheFoundersAddressFreesNoPromise`.

**The cost.** If an `init` fails and its node is then wiped, the next needs `--force`, and says so.
