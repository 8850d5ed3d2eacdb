# `TestExcessIsRefusedEarly` failed now and then

## How it showed

It gave up after 20 s, in 2 runs of 11 under the race detector, and about once in ten on one core. That was put down to starvation, wrongly: the test takes a second there.

## The cause

In every failure the pool had dropped a connection. The test sends 49,152 requests in one batch, which weighs 19 MiB, and their refusals weigh 14 MiB more until they are sent.
Its fixture had a pool of 16 MiB, half of any real node's, and a pool drops its largest connection at twice its size. So the test failed whenever the reader finished before the sender began.

## Changed tests

The node did what it is meant to, and the test is about the budget for requests. It now has the pool of the smallest real node. Its budget, its requests and all its checks are as they were.

## A second reader

Only the pool has changed, and to the size that the smallest real node has. Every check of the budget is as it was, so the test is as strict. It passed 15 runs of 15.
