# An etcd watch ended as compacted, though it had kept up

**Found by** a reading of what the journal had admitted.

**How it showed.** A watch was canceled at a revision of over 3/64 of `node.memory`, such as a large span delete. So was an idle one without `progress_notify`, when its node stopped and it resumed at another.

## A large revision

**The cause.** A response has one whole revision, and the node gathered all of it first.

**The fix.** Such a revision is read while it is sent. History does not change, so the node reads it once for its size, with which a gRPC message begins, and then sends that one message in parts.
It comes by key, so it is read again for each operation of over 1 MiB. The header goes last, so no client can get a whole message with a part of the revision. Any failure ends the stream, and the client resumes before it.

To send fragments unasked would have been simpler. But a library that does not know them would take the first for the whole, and miss the rest if it resumed there.

**The cost.** The stream's other watches wait meanwhile, and for 10 s more if the range falls silent. gRPC has no message of over 2 GiB, so such a revision still cancels a watch that has not asked for `fragment`. No test is that large.

## An idle watch

**The cause.** etcd's clients resume after the last revision that they were told.

**The fix.** A node that ends a stream first sends progress to each watch that has been told nothing for a quarter of `history.keep`, or since before a compaction. It may not have asked for that, but a cancellation has no events either.

**What is left.** A node that dies can send nothing. The watch then names a revision that really is compacted, and is canceled as in etcd. `clientv3` has no response that moves its place without showing it to the program,
so to prevent that would give empty responses, in plain use, to programs that have asked for none.

## The tests

`TestWatchGetsPastARevisionOfAnySize`, `TestRevisionThatTheNodeCannotHoldComesWholeAndInOrder`, `TestLargeRevisionThatCannotBeFinishedEndsItsStream`, `TestMessageInPartsComesWholeOrNotAtAll` and `TestIdleWatchIsToldWhereToResume`.

The independent test of transactions saw a watch end early, and did not record why. In a second run it ended with `Unavailable` while two of four nodes were down, as the manual says. That test's stream does not resume.
