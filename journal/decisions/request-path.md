# A request's way through a node, and its garbage

**The problem.** Under the ledger an op allocated 17 objects, or 2.6 KB, over three nodes. Collections doubled the write p99. Nearly half of the bytes were made between the
client's socket and the worker: 420 to decode a request, 350 for a read's response, 150 for a write's, and 80 for admission's lists. With thousands of ranges, a read also waited for memory
a dozen times in a row.

Unless they say otherwise, figures are from single runs of three nodes and the driver on four shared cores. Bytes and objects repeat well there. Times are the functions' shares
of a CPU profile, and are good to about a fifth.

## Who owns a request

| option | |
| --- | --- |
| one arena for a batch | The cheapest. But one parked request would keep the whole arena, which no budget counts. |
| the store borrows reads, and copies those that must wait | Most current reads wait for a confirmation under load, and writes always wait. |
| every responder must have finished with a response on return | The node's own client keeps responses, and so does nearly every test. |
| **a room for each request** | It costs a pool's get and put. It is 2 KB, which the budget counts. |

Only plain reads and writes get a room, by a list of allowed fields. So a field that is added to the protocol gets none until somebody has checked that the store keeps none of its bytes.
The store releases a room only with an answer that is no error, because after a timeout the log or a fetch may still have the request. To forget a release is only garbage.

A room is wiped on every release, and not only in tests, since that takes nanoseconds. The simulator's clients use rooms, so a use after release gives its oracle a wrong answer.

The decoder is the generated one. A message is cut around the one that it holds, and the pieces are decoded in order, which protobuf defines as the same. A fuzz test compares the two.

## The connection

A whole batch was decoded before any of it was submitted. With rooms, a frame of 4 MiB could then have taken 250 MB. So a frame is now decoded 256 parts at a time, and the reader waits only between groups.
One thing changed for clients: the requests before a malformed one in the same frame are served.

Responses are encoded as they come, into the next frame. The reads of a group are answered together, which takes the budget, the histogram and two locks once and not for each.

## What each step gained

| step | bytes an op | objects | time |
| --- | --- | --- | --- |
| before, 2,000 ranges, 60,000 ops/s | 2,643 | 17.4 | decoding 1.3 µs; `mallocgc` 2.7 |
| rooms, proposals that are used again, and encoding at once. This includes 210 bytes from views that advance in place. | 1,463 | 9.1 | decoding 0.6; `mallocgc` 1.9 |
| prefetching the index, the replica and the cache of versions for 16 calls together, at 6,000 ranges and 100,000 ops/s | | | routing and reading fell from 3.1 µs to 2.0 |
| after [frames](frames.md) and [straight-to-tables](straight-to-tables.md) too, 2,000 ranges, 100,000 ops/s | 678 | 1.8 | |
| peers' batches, and those that confirm reads, are used again | 525 | 2.1 | |

The fourth row also has these, whose gains are from allocation profiles: a settled read keeps 32 bytes and not 170 (about 95 bytes an op at saturation), a peer's large frame is read into shared memory (55),
and followers decode a write's first condition in place (23). A new leader no longer rebuilds a leaf of the directory.

**The total CPU barely moved with the first step**: 43.2 µs an op before, and 44.2 after. At that rate on shared cores, system calls and wake-ups take up whatever is saved.

**A tenth of the garbage was missed.** It is a fifth. Of the 525 bytes, about 25 are made on a request's way. The log's entries take 205: the leader encodes each, and each follower copies the frame that
brought it. They hold no pointers, and live until they are applied and released. To reuse them, the log's cache would have to own its memory. The engine and the log's index take about 100, and the frames' own messages 60.

## The collector

With 8,000 ranges a node keeps 320,000 objects, and marking them takes about 200 ms of CPU. **That was not made shorter.** The largest part, two fifths, is the ranges' states as protobuf messages, with
an object for each member. Collections are instead up to 30 s apart and not 10, which takes no more memory than 10 s did with the old garbage. Its effect on the p99 was not measured by itself.

## Not built: answers written by the worker

A write's answer still wakes its connection's sender. The senders took 2% of the CPU, and most of that is the system call, which would only move. Each worker would write to each connection in each round, where the
sender joins the answers of all the workers. With hundreds of clients those calls would hold up the ranges. The reader does send its own answers, now for up to 64 requests and not 16.

## etcd's API

| step | bytes an op | objects |
| --- | --- | --- |
| with rooms, 48 ranges, closed loop | 4,876 | 41 |
| a compare-and-swap whose other branch reads is started inline, and calls are decoded without reflection; with frames | 4,365 | 33 |
| a `Range` of one key reuses its memory, parked reads keep their rooms, and no empty alternative is logged | 3,808 | 26 |

The goroutines of compare-and-swaps had taken 11% of the CPU, and those that are left, for failed compares, take 2%. The node's own client also gave each write to a new goroutine, because a dialer's socket was hidden from it.

A current read still waits for a round of marks and, mostly, for an entry. Pacing the rounds, so that more reads share each, showed no gain: 35,500 and 47,600 ops/s against 43,300 and 43,200.

**A wrong guess** was that the nodes alone bound the peak. On a quiet 32-core machine, with three nodes of four cores, etcd's client took 63 to 73 µs an op, and so 9 or 10 of the driver's 12 cores.
Before frames and straight-to-tables, the peak there was 114,000, 127,000 and 140,000 ops/s, against 120,000, 139,000 and 146,000 at 9dd52c34. The processors waited for the host for 23, 12 and 2 s, and for under 1 s with 9dd52c34.

## The peak

These are from the same quiet machine, with 48 ranges, 300,000 accounts, 20 cores for the driver and no profile-guided optimization. They have all the changes to Raft and the engine too. Runs of 6 to 8 s took turns,
no answer was wrong, and the processors waited for the host for under 1 s in each.

| closed loop | thousands of ops/s | the nodes' µs an op | bytes an op |
| --- | --- | --- | --- |
| etcd's API at 9dd52c34 | 130, 150, 159 | 84, 73, 69 | 4,950 |
| etcd's API now | 186, 185, 192 | 57, 57, 55 | 3,050 |
| the Go client | 493, 516, 533 | 21, 20, 20 | 500 |
| the Go client with TLS | 469, 472, 482 | 23, 23, 22 | 520 |

TLS costs 5 to 10% of the peak. It needed no change: its records and ciphers are 3% of a profile.

**The peak through etcd's API is 1.23 times what it was, and the aim was 1.5.** That needs 47 µs an op, and the profile has no part that would give the other 10. Two thirds of the current reads and writes
are passed on to another node, and each current read needs a round of marks and mostly an entry. The next thing to try is to raise a range to the mark without an entry of its own, by one record for the store.

At 1,000 ops/s on the shared cores, the p50 of a write was 0.70 and 0.64 ms, against 0.79 and 0.67 before. That of a current read was 0.29 and 0.27, against 0.38 and 0.32.
