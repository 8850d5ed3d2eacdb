# etcd's Watch and Compact

## The problem

Configuration systems and caches that speak etcd need `Watch`, and Seam refused it. The feed of changes has the events. But a feed polls each of its ranges about 30 times a second,
and etcd's users open thousands of watches, from clients that may stop reading.

## Sharing feeds

| design | |
| --- | --- |
| a feed for each watch | 10,000 idle watches would make 300,000 reads a second. Not built. |
| one feed of everything on each node, as etcd has | one watch would bring every write to its node, and wait for every range. Not built. |
| a shared log of recent events for each span, and a private feed for a watch that is behind it | two paths to keep right. Not built. |
| **a cursor for each watch, and readers that watches join and leave** | chosen |

A watch joins a reader of its span that is at its cursor or just behind, or starts one. A reader that finds another just behind hands its watches over. So catching up, resuming and being slow are one case.
Beyond 32 spans, a watch that lies in one range takes that range's feed, and picks its keys from it.

One run, with three nodes and the clients on three cores of a busy machine. All watches were on one node. CPU is the three nodes', in percent of a core, and was 6 with no watch. The delay is from sending the write.

| watches | time to create | idle CPU | writes a second | events, all received | delay p50, p99 |
| --- | --- | --- | --- | --- | --- |
| one, of one key | 8 ms | 15 | 100 | 300 | 20, 36 ms |
| 10,000 of one key, on 20 connections | 1.2 s | 18 | 5 | 150,000 | 64, 117 ms |
| 10,000 of a key each, in one range | 1.7 s | 22 | 1,000 | 3,000 | 28, 45 ms |
| one, of a prefix | 3 ms | 17 | 20,000 | 60,000 | 29, 56 ms |

Watches that lie in thousands of different ranges still cost a feed each. That was not measured.

## Slow readers

At first each stream could hold 16 MiB. One connection with 21 streams that were not read could so take all the spare memory that feeds and scans share. When one of them read again, 150 MB took 26 and 35 s.
The first guess, that paused watches were spinning, was wrong: a stream that is blocked resumes nothing. Now a connection's streams share the 16 MiB, and the same took 8 s, in one run.
A paused watch also waits until half of what was unsent has gone. Without that, a test read the history 90 times for 100 events.

A span delete of 300,000 keys, with `prev_kv`, arrived as one response after 1.1 to 2.2 s.

## What clients do with a revision

`clientv3` resumes after whichever revision it heard last, from an event or from progress. That gave three rules, each with a mutant:

- etcd confirms a watch at its latest revision. A client that resumed there would skip the past that it asked for, so Seam confirms just before the start.
- etcd answers a progress request once for the whole stream. Here the watches of a stream advance separately. The lowest cursor would send some back, to get events twice, and under steady writes
  they may never be level. So when they are not, each gets its own answer.
- A watch of the future gets no progress until the feed has reached its start.

An idle watch without `progress_notify` resumes from its last event, which may be long collected. Progress that was not asked for would prevent that, but would reach programs as empty responses, so it is not sent.

## Compact

History goes by age, and pins and backups need it. So `Compact` only records a revision in the system keyspace, which the etcd API goes by. To do nothing would be simpler, but a caller who checks that an old revision is refused would see it served.
It leaves no entry in the audit trail, or a client that compacts every minute would push the administrators' out.

An idle range gives current reads a revision that is up to 6 s old. After a compaction at the clock, a caller could not read on at the revision that it had just been given. So `Compact` first has every range close that time.
