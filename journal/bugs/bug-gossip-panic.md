# A member's malformed gossip could stop any node

**How it showed.** A holder of a node's certificate joined, and sent a gossip message under the cluster's key whose padding was longer than itself, or that was empty. The node that read it panicked (A18).

**The cause.** memberlist's decryption trusts what it has decrypted. It runs in the library's own goroutines, where no panic can be caught.

**The fix.** memberlist is given no key, so that code never runs. Its encryption had become redundant. With certificates all gossip goes by TLS, between stores that the gate has admitted. With `--insecure` a UDP packet has [a seal](../decisions/strangers.md#packets) of Seam's own.
The rest of its parser was read for unchecked lengths, and none was found. Fifteen megabytes of nested lists were refused too.

**The test** is `TestMalformedGossipFromAMemberStopsNoNode`, which panicked before.

**What it cost.** Gossip is sent in another form. With `--insecure` it is no longer encrypted, like everything else. A node's certificate is still trusted with all the data, and with every operator's command.

## A second reader

Each way to memberlist was read, and nobody has gained by the loss of its key. With certificates there is no UDP, and both lanes of gossip need a node's certificate, end when that is revoked, and pass the gate, which tells clusters, histories and lineages apart.
With `--insecure` a packet's seal still has the same key, and covers its recipient and its number. A stranger can read gossip there, and can open a stream by claiming to be a member. It could before, since any caller may join such a cluster and is given the key.
`TestOnlyNodeCertificatesMakePeers`, `TestRevokedNodeIsCutOff`, `TestHelloIsChecked` and the two tests of packets cover these. The library bounds its counts of nodes, its lists of versions and what it decompresses.
