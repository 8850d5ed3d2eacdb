# Decoding took memory and time that nobody was charged for

**How it showed.** A client that was limited to a prefix kept a node of 512 MiB from answering an admin, and brought it to about 490 MiB with no data in it, in either of two ways (P45, P56).

- It sent etcd transactions of under 16 KiB with two thousand nested operations, on a key that it held. Only the top of so small a request was weighed, so each kept over ten times its charge.
- It sent requests of 120,000 empty parts on a hundred connections, and connected again when it was dropped. A dropped connection's bytes count as free at once, so nothing bounded the decoding that was under way. This is the part of A14 about gRPC.

**The fix.** Every gRPC request of over 256 bytes is weighed by all its parts, except for a small batch of Seam's own. An etcd transaction of more than 16 parts is not started inline, where only bytes are charged.
A certificate's messages of over 1 KiB are weighed and decoded on at most half of the cores at once. Under the same attacks the node took under 230 MiB, and an admin's put took about 0.1 s.

**The tests** are `TestSmallNestedRequestIsWeighedByItsParts`, `TestTxnOfManyPartsIsLeftToAHandler` and `TestLargeMessagesWaitForTheirCallersDecoders`.

**The cost.** An etcd call that goes to a handler is read once more. The speed was not measured.

**What is left.** A batch of up to 16 KiB is still weighed by its top, until its requests are admitted. A stream has one in hand at a time.

## What else was tried

About 270,000 random requests with every field filled in, through both APIs, under a prefix that two ranges shared with others' keys: no answer showed such a key or its value, none changed, and the node logged no fault.
A thousand connections that asked for `/metrics` or the console and never read left the node under 230 MiB, and serving.

## A second reader

This was read, and nothing was found. A turn is held only while a message that has wholly arrived is weighed and decoded, so no slow caller keeps one, and every way out gives it back.
A call that ends while it waits always gets an error, and its handler never runs. A Txn of more than 16 parts is not refused, but takes the ordinary path.
