# A member's malformed gossip could stop any node

**How it showed.** A holder of a node's certificate joined, and sent a gossip message under the cluster's key whose padding was longer than itself, or that was empty. The node that read it panicked (A18).

**The cause.** memberlist's decryption trusts what it has decrypted. It runs in the library's own goroutines, where no panic can be caught.

**The fix.** memberlist is given no key, so that code never runs. Its encryption had become redundant. With certificates all gossip goes by TLS, between stores that the gate has admitted. With `--insecure` a UDP packet has [a seal](strangers.md#packets) of Seam's own.
The rest of its parser was read for unchecked lengths, and none was found. Fifteen megabytes of nested lists were refused too.

**The test** is `TestMalformedGossipFromAMemberStopsNoNode`, which panicked before.

**What it cost.** Gossip is sent in another form. With `--insecure` it is no longer encrypted, like everything else. A node's certificate is still trusted with all the data, and with every operator's command.
