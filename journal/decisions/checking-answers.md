# Checking every answer of the ledger, at full speed

**The problem.** The ledger benchmark must check every answer at half a million requests a second, over 60 million
accounts, for as long as it runs. Recording the history and searching it afterwards, as the black-box check does, takes
memory for each request and time that explodes on a hot key. Checking that a value "looks like one of ours" is cheap, and
passes a store that is seconds stale.

**The idea.** Every answer carries timestamps, so the store itself names the order that it claims, and nothing needs to be
searched for. Each answer is a fact about one key: it took value v at time m, and still had it at time t. The oracle
(`internal/ledger/oracle`) keeps these facts sorted for each recently written key. An answer is wrong if it cannot be
fitted in. etcd's revisions serve as well as Seam's timestamps.

| answer | what must hold |
| --- | --- |
| any value | every byte is what the seed, the key and the write's number give; nothing is stored for this |
| current read | no version is between the one returned and the newest that any answer had shown before the read was sent |
| follower read at T | its version is no later than T, and no other is in between, also if that one is acknowledged afterwards |
| write | it commits later than everything that any answer about its key had covered before it was sent |
| swap or if-absent, applied | the version just before it holds the expected value |
| the same, refused | the version that it reports passes as a current read, and does not hold the expected value |
| add | its total is the total just before it plus its delta: adds are positive, so one lost or doubled leaves a gap |
| a version that only reads have shown | a write of unknown outcome accounts for it, and each such write does so once |
| an archived span | whole up to the timestamp of archival's scan, empty from that of its deletion, intact values in between |
| the final scans | every key that they return, and every key that they leave out, passes as a current read |

The first design deferred each read until the writes in flight beside it had ended. It was dropped on paper: once each
version carries the latest time at which it was seen, a late acknowledgement collides with the read that missed it, and
no queue is needed. Likewise a refused swap first looked like a negative fact ("not this value at some moment"), until
asking for the value found made it an ordinary read.

**Forgetting.** A version is settled when every request sent before it was learned has ended, and no follower read can
be older. Then what precedes it is audited and dropped. A key with one settled version shrinks to four bytes, so an account
with its balance costs eight.

**Where the keys are kept.** First a Go map held the active keys, beside arrays for the rest (commit `41e1841`). The
profile put a tenth of the whole driver in map lookups, nearly all of it cache misses. Now the array's cell holds either the value or
the slot of a history. `BenchmarkPutAndRead`, 2 cores of a shared machine, alternating: 3,018, 3,676 and 3,038 ns with the
map; 1,239, 1,160 and 1,444 without.

**Several drivers.** Each owns a block of accounts, and so knows all writes to them. Each draws the whole run's requests and
skips those of the others, which keeps the Zipf distribution global. The house account is shared: a driver can check only that it
grows by at least its own adds, and `seam bench merge` checks the final total against all of them.

**That the checks work.** `TestWrongAnswersAreCaught` runs the ledger against a fake store with one fault at a time, 30
cases, and names the verdict that each must get. The same fake without a fault must pass, also when requests fail and writes land
seconds late. So must etcd 3.7.5, which did, through a pause and a restart.

**What is not caught.**
- A lost put that is overwritten before anyone reads it. Nobody can tell. Adds and swaps have no such gap.
- A write that is sent after a follower read was answered, and commits below that read's T, on a key that had been at rest.
  Catching it would take a history for every key read, not only for every key written.
- With adds of unknown outcome, a counter's gaps are bounded by their sum, and not matched to them one by one.
- Order between different keys, except within one scan of an old span. Seam promises none.

**Counting merges.** The nodes' counters restart from 0, so the driver lists the directory each second and counts the range IDs
that it has seen and that are gone. In a run of two shards both ways gave 75.

## The driver's own cost
Measured with the Go client against a throwaway in-memory server, the driver on 4 cores of a shared machine; single runs.

- **One client was a limit.** A client handles a node's answers on one goroutine, and that was 90% busy at 120,000
  requests a second: the median request left 11 ms late. With three clients it left 0.11 ms late, and a closed loop
  went from 170,000 to 220,000 a second, at 14 µs each, client included. I had first blamed the oracle; making it 2.5
  times faster gained only an eighth. The driver now takes a client for each 150,000 a second. Half a million a second should need
  seven cores; that is arithmetic, not a measurement.
- **Pacing** sleeps on a timerfd, for at least 100 µs, and never spins. The median request left 0.09-0.11 ms late at 5,000,
  30,000 and 120,000 a second. That delay is counted in the latencies, and reported as `send_lag`.
- **With etcd's client** the driver took 127 µs for each request, against etcd's 223 µs on its three members.

## What the report counts
Failed follower reads were at first left out of `errors`, since they have a limit of their own. A run with `history.keep=1s`
then answered none of them and reported no error. Now every failure counts, and the share is still given apart.

Who answered a follower read is told by the answer itself. The nodes' counter would miss a restart and count other
clients' reads, and the client's route may name a leader that has since changed. Scans and the etcd API do not tell.

Archival works on a backlog that is loaded beforehand. A ledger archives what is old, and a run's own entries are seconds old
and spread among live accounts, so deleting them would empty no range. The backlog's spans are split off by hand, where a real
ledger's would have split by size; what is measured after that (scan, delete, merge, reads of what was just deleted) is the same.

## Loading
32 workers each fill a stretch of keys in order, and split a range off just before they fill it. Splitting everything first was not
tried: a range that waits empty for `range.merge-after` is merged away again. A worker's batch was 256 writes, so 8,192 in flight, which
caps the load at 400,000 keys a second if a batch takes 20 ms. It now grows to 2,048 while batches take under 100 ms.

That is arithmetic, not a measured gain. On the four shared cores at hand the CPU was the limit, and alternating runs showed no difference:

| seconds to load | 256 | up to 2,048 |
| --- | --- | --- |
| 1.5 million accounts, 3 nodes of 1 core | 18.0, 19.0, 13.4 | 16.5, 14.3, 14.3 |
| 2.4 million, 1 node of 3 cores | 19.1, 16.2, 19.4 | 15.0, 18.2, 20.8 |

The driver took 410 to 520 MiB in all of them, most of it room for the collector. The oracle adds 8 bytes an account.
