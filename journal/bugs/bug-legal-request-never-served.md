# A small node could never serve some legal requests

The independent test of limits found it.

## How it showed

On an idle cluster with `node.memory=512MiB`, a batch of 669 KB got "try again" for ever. Five values of zero bytes, asked for over HTTP, got a closed connection.
A batch of too many parts got gRPC's `Internal`, which may hide an applied write. The last transaction of a batch that read 7.5 MiB was always refused.

## The cause

A write waits until half of the clients' memory is free for its answer, and its own request was counted against that. JSON spells a zero byte in six, and the whole text was charged twice, which dropped its own connection.

## The fix

A call's own request is left out of what must be free, as long as the pool stays within its overdraft. A large answer is encoded and sent one element at a time. A batch that is finishing its transactions counts as making progress.
Too many parts are `InvalidArgument`. A transaction that reads is started until its batch has read 8 MiB.

## What it cost

An answer may reach 10 MiB.

## The test

`TestLargeBatchDoesNotWaitForItsOwnMemory` and `TestLargestAnswerArrivesThoughJSONSpellsEachByteInSix`.
