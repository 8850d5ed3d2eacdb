# Entries with steps are compressed

## The problem

The aims were 150,000 transfers a second on three nodes of four cores, and a p99 of 25 ms at 50,000.
[A probe](../runs/transfer-stages.md#with-compressed-steps) of every round and sync showed a flat profile, and one figure that was out of proportion: **each node logged 1,170 bytes for a transfer**, 170 MB/s at the peak.
That is the parts in the Commit, the same again in the Unlocks, and the Locks. Most of it is prefixes of keys, timestamps and grants, and each record repeats its keys.

Every replica copies such a byte five or six times, sums it three times, and syncs it. By the profile that was about a seventh of the CPU, and nearly half of the garbage.
A sync's write took 1.5 to 1.8 ms at the peak, and a round of steps waits for two.

## The options

| option | what came of it |
| --- | --- |
| Keep a hot key's lock from batch to batch, so that a Commit overlaps the next round | **Not built.** At 50,000 a round took 3.5 ms and a Commit 2.2. A transfer waits for 2.5 rounds and 1.5 Commits, which is 12 ms. Overlapped, it would wait for 3.5 turns of about 3.3 ms. At the peak three coordinators overlap each other already, and one is bound by its goroutine to 125,000. |
| Make the next round's steps as soon as the Commit is sent, and not only in a full round | **Lost.** Those who come during the Commit miss the round. The p50 was 13.2 ms against 13.0, and 97 against 91 at the peak. Making them again after a slow Commit gave 12.5 and 99. |
| Leave out of each key what it shares with the last | Argued only. Lists could not be read in place, and records would keep their keys. |
| Compress the log, and the connections | Argued only. That is two mechanisms, and every replica would compress. |
| **The leader compresses the entry** | Chosen. It is compressed once, and all that lies between the leader and the followers' applying carries the short form. |

## The design

An entry that has a step, and 256 bytes or more, becomes one S2 block with the usual checksum, unless that saves under an eighth. It needs version 5. Plain writes are left alone, since theirs are small or are values of any kind.

- **One decoder expands it,** into new memory, since a range may keep a step's keys. The leader applies what it proposed, and so never expands it.
- **Limits on applying count it in full:** a replica's turn, what a leader may have unapplied, and a full disk's leeway. Limits on the log and on its memory count what is there.
  So a follower that is slow to apply can fall some five times as many transfers behind before it holds its leader back, and one that was away finds as many more in the log.
- **The simulator** finds a write or a step on a disk by its bytes, which a block hides. Most storms failed at once, which also showed that they meet such entries. It now expands the blocks that it finds.

## What each change gains

All are from one machine whose other half was busy, so only figures in one row can be compared. *By turns* means that one run switched every 0.4 s. No answer was wrong.

| change | without | with | how it was measured |
| --- | --- | --- | --- |
| compression: the peak | 137,700 | 163,300 | one pair of runs |
| its CPU for a transfer, µs | 67 | 59 | the same |
| a node's log, MB/s; a sync's write, ms | 161; 1.8 | 35; 0.6 | the same |
| the p50 at 50,000, ms | 9.1 | 8.2 | by turns; its p99 was 20.5 and 24.4 |
| sorting the next round's slots during the Commit: that p50 | 18.5, 13.0 | 17.1, 11.6 | by turns, in two runs |
| reading a list's fields in registers: `BenchmarkCheck`, µs | 155, 141 | 115, 106 | two pairs |
| placing a run of keys in the write buffer without a search | | | not timed by itself; the searches had been 3.5% of the profile |
| three workers on four cores, and not two: the peak | 163,300 | 170,400 | one pair. **Not taken:** the ledger's peak fell from 501,000 to 425,000, and an op at 200,000 took 5% more CPU. |

The benchmark's journal entries all have the same memo of 118 bytes, which flatters the ratio of 5.3. With a memo that did not compress at all, it would be about 2.7 by calculation.

## The result

**Both aims are still missed.** d44dbf80 and c23e5847 took turns on a quiet machine, whose processors waited under a second for their host in each turn. The compiler's profile is from before the changes. No transfer failed, and no answer was wrong.

    SECONDS_EACH=4 bench/transfers.sh seam 0,50000,5000 --ranges 24 --settle 2s --warm-up 1s --concurrency 16384

| | before | after |
| --- | --- | --- |
| the peak | 70,600 †, 116,200, 124,000 | 138,400, 145,500, 127,700 |
| its CPU for a transfer, µs | 121 †, 83, 79 | 71, 68, 76 |
| the p50 and p99 at 50,000, ms | 16 and 42, 16 and 49, 17 and 44 | 15 and 30, 13 and 27, 15 and 37 |
| the same at 5,000 | 8.8 and 14, 9.0 and 17, 10.8 and 18 | 9.6 and 15, 9.3 and 15, 8.8 and 15 |

† The machine's first run.

## Other loads

The builds before and after these changes took turns on a quiet machine, for 3 s each. Two clusters ran side by side on one disk, as the rows are paired. The first run was the machine's first. No transfer failed.

| | before | after |
| --- | --- | --- |
| the peak with `--skew 0`, in thousands | 50, 100, 104 | 114, 124, 119 |
| with `--fee --statements` | 26, 40, 44 | 47, 41, 50 |
| in 1,000 ranges | 88, 99, 96 | 99, 108, 109 |
| the p50 and p99 at 5,000 a second, beside that peak | 13 and 24, 12 and 21, 13 and 26 | 11 and **31**, 11 and **28**, 11 and **38** |
| the peak with `--fee --statements --skew 0` | 60, 66, 63 | 74, 75, 73 |
| the p99 of a transfer, a read and a decline at 80,000 | 401, 168, 358; 361, 110, 379; 285, 100, 255 | 73, 33, 101; 279, 69, 73; 113, 46, 77 |

The worse p99 at 5,000 did not show when that cluster had the disk to itself, as above. Its busier neighbor is the likely cause.
