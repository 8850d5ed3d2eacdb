# Checks of the promises

Each check of [the list of promises](../reviews/promise-list.md) is recorded here, failed runs included. They were made by a reader who did not write
the code, with every node its own process on one machine. A seed repeats the faults, but not the timing. F numbers are those of [the known bugs](../README.md).

## The round for correctness

Runs had four cores of a busy machine, often two or three at once. Replays had `node.memory=512MiB` unless it is given. Operations are the storm's, plus those that
were replayed. "Every" is the default list of faults. A commit with * had the fault N1 taken out by hand, which proved its cause.

| commit | `seam-chaos` | faults | seed | operations | verdict |
| --- | --- | --- | --- | --- | --- |
| 59bf68e | run, 5 nodes | every | 810457231 | 265,576 | passed |
| 59bf68e | run, 5 nodes, TLS | every | 390118642 | 240,935 | passed |
| 59bf68e | replay's first form, 5 nodes | damage, replace, hail, clone, forgetful, reboot-all, clock-one, flap, long-pause, slow-disk | 552019873 | 22,702 + 46,775 | **failed**: F5, F12, F13 |
| 59bf68e | replay's first form, 3 nodes | power-one, power-most, power-all, hail | 77120945 | 12,962 + 18,268 | **failed**: F5, F12 |
| 59bf68e | replay, 3 nodes, TLS | slow-hail, long-pause, hail | 204881763 | 7,343 + 11,577 | **failed**: F4, F5, F6, F12 |
| 59bf68e | replay, 5 nodes, odd keys | recover, kill, replace | 661902457 | 10,918 + 18,819 | **failed**: F4, F5, F6 |
| 418b9d7 | replay, 3 nodes | clock-most, clock-all, kill, pause-all, hail | 118234907 | 11,353 + 20,748 | **failed**: F4, F5, F6, F12 |
| 418b9d7 | replay, 4 nodes, large values | kill, forgetful, replace, restore, wipe, stop, lasting-cut | 930551846 | 14,904 + 22,596 | **failed**: F4, F5, F6 |
| 418b9d7 | replay, 3 nodes | slow-hail | 47719230 | 9,621 + 9,188 | **failed**: F4, F6 |
| 418b9d7 | replay, 5 nodes | clock-one, hail, reboot, long-pause, partition | 385006721 | 18,430 + 27,681 | **failed**: F4, F5, F6, F12, F13 |
| 712b6b4 | scenario `alone` | | 1 | 10,073 | passed |
| 712b6b4 | scenarios `access`, `kept`, `space` | | 1 | 4,021; 29,628; 46,939 | **failed**: N1; `access` also by a mistake in its script |
| 0a8b8c2 | scenario `access` | | 1 | 35,077 | **failed**: N1 |
| 0a8b8c2 | replay, 4 nodes, TLS, large values | kill, hail, recover, damage, pause | 208817465 | 10,829 + 13,369 | **failed**: N1, F4 |
| af14517 | replay, 3 nodes, 64 MiB | power-one, power-most, power-all, hail | 501277364 | 13,758 + 14,793 | **failed**: N1, F4, F12 |
| af14517 | scenarios `corrupt`, `dated-ids` | | 81, 82 | 4,038; 7,194 | passed |
| 2d36975* | replay, 3 nodes | slow-hail twice, reboot, forgetful | 733910258 | 10,685 + 16,889 | **failed**: F4 |
| 2d36975* | replay, 5 nodes | damage, replace, hail, clone, forgetful, reboot-all, flap, long-pause | 160448273 | 14,616 + 27,274 | **failed**: F4, F12 |
| 713d0df* | replay, 4 nodes, TLS | recover, hail, kill-majority, partition, replace | 948120376 | 13,033 + 21,313 | **failed**: F4 |
| 713d0df* | run, 3 nodes | every | 275530914 | 166,731 | passed |
| eb401ea | replay, 3 nodes, odd keys, large values | hail, long-pause, partition, restore, stop, wipe, overload | 619034782 | 121,022 + 18,795 | **failed**: F4, F12 |
| eb401ea | the lane `scenarios` of `scripts/promises.sh`, but for `wide` | | random | 384,116 | all eleven passed |
| eb401ea | scenario `wide` | | 802316252 | 59,651 | **failed**: N4 |
| 7162a3f | replay, 5 nodes | clock-one, hail, reboot, long-pause, partition, pause-all | 385006721 | 14,435 + 32,799 | **failed**: F4 |
| 7162a3f | scenario `alone` | | 83 | 10,208 | passed |
| 7162a3f | replay, 1 node | kill, pause, reboot, long-pause | 90412277 | 2,383 + 3,234 | **failed**: F4 |
| 3a5510b | replay, 3 nodes | slow-hail, hail, partition, power-most, restore, clock-one | 317755028 | 5,437 + 9,731 | **failed** after 41 s by its script, as `restore` cannot replace a mounted folder; no answer was wrong |
| 3a5510b | replay, 5 nodes, TLS | damage, replace, hail, clone, forgetful, reboot-all, clock-one, flap, long-pause, recover | 842216590 | 21,425 + 22,462 | **failed**: N2, N3, and see below |
| 6461551 | replay, 3 nodes | hail, long-pause, partition, restore | 150927634 | 5,687 + 13,888 | passed |

In the run with seed 842216590, `seam range recover` was refused, because an earlier store of a damaged node had not been named. The script wiped both disks all the same, which it
no longer does. So nothing could be read back, the fates of unanswered writes stayed unknown, and a dozen checks failed. The first wrong answers that they report fit
unanswered writes that are missing from the model. The others were not examined, so the run says nothing either way about lost writes.

| | new bug | cause |
| --- | --- | --- |
| N1 | A transaction whose `Else` scans was told that a condition had failed, and that the span was empty, while it held keys (P32). | The fix of F5 wrapped the `LegError` in the error for reads that could not be fetched. It is fixed in b615602. |
| N2 | Valid etcd transactions were refused with `InvalidArgument`, for a step with no nonce or birth (P10, P37). | Not proved. Since the fix of F10 a new store's time is 0 until it hears another machine, and its own client may take that for a birth. |
| N3 | With one clock 20 s ahead, the cluster's time jumped by 20 s during `seam range recover` (P39). Later one node called a committed revision the future. | Not proved. Recovery may take one survivor's guess of the time. |
| N4 | In `wide`, a third as many counted scans succeeded as it demands. | Not found. It shared its cores with two replays, and F46 was still open. |

## Seed 842216590 again

| run | result |
| --- | --- |
| with TLS | A recovery was refused for a damaged store that was not named, as before. This time everything was read back, and no write was lost. The fault now names such stores. |
| with TLS | After two recoveries, a node whose clock was a year behind rebooted and refused every certificate, so its ranges waited and nothing was read back. The checks that need that failed. The three lost values among them that were traced each have an unanswered span delete. |
| without TLS | Every check held, with two recoveries. |

Two replays with only the fault `recover` (seeds 587706548 and 372531574) passed, with twelve recoveries that rebuilt something. The first had [hung before](../bugs/bug-repeat-after-a-recovery.md#two-cases-were-left-open).

## The second check, after the fixes

Another reader ran the lanes `replays`, `disks` and `storms` of `scripts/promises.sh`, two at a time on four cores of a crowded machine. The script has each run's arguments.

| commit | run | seed | operations | verdict |
| --- | --- | --- | --- | --- |
| ddbaf46 | `mixed` | 665051487 | 16,814 + 16,935 | passed |
| ddbaf46 | `limited` | 590454358 | 12,147 + 13,293 | passed |
| ddbaf46 | `clocks` | 110500503 | 10,544 + 12,546 | **failed**: N5 |
| ddbaf46 | `recover` | 528173302 | 13,981 + 9,900 | passed |
| ddbaf46 | `power` | 803553411 | 16,637 + 19,469 | passed |
| ddbaf46 | `slow-syncs` | 172747342 | 9,569 + 8,454 | passed |
| ddbaf46 | scenarios `fsync`, `corrupt`, `disk-needed` | 993044372, 951971359, 203110326 | 441; 4,038; 278 | passed |
| ddbaf46 | scenarios `disk-all-full`, `space`, `kept` | 205167642, 566648984, 736210657 | 780; 38,617; 30,515 | passed |
| 1a4512f | `every-fault` | 880256406 | 151,745 | passed |
| 1a4512f | `every-fault-tls` | 772799536 | 138,306 | passed |
| 1a4512f | `copies` | 768495365 | 20,431 | **failed**: N9, and three kinds of transaction succeeded too seldom |
| 1a4512f | `copies`, again to find the cause | 768495365 | 26,727 | **failed**: N9 |
| 1a4512f | `tangle` | 658273503 | 40,176 | **failed**: N8 |
| 1a4512f | `tangle`, again to find the cause | 658273503 | 39,422 | **failed**: N8 |
| 1a4512f | the replay that showed N2 and N3 | 842216590 | 17,000 + 15,602 | **failed**: N6, N7 |
| with the fixes of N5 and N6 | that replay | 842216590 | 14,263 + 8,801 | passed |
| with the fixes of N5 and N6 | `clocks` | 110500503 | 9,444 + 11,301 | passed |
| 59bf68e, and with those fixes | 25 s of `copies` on each, to compare their speed | 768495365 | 13,745; 12,195 | both **failed** by N9, and were cut off after 50 s |

In the replay that showed N6, a clock was put right by hand after the script had stopped, to prove the cause of N6. N7 then kept the run from reading anything back, so `durable` reported 2,955 writes
as not read back, and the run says nothing about lost writes. Three keys also failed `linearizable`. Each had been emptied in a stretch with a transaction of unknown outcome that deletes its span,
which the missing receipt would have explained. A run now reads back even if a repeat gets no answer, and still fails for the repeat.

| | new bug | cause |
| --- | --- | --- |
| N5 | With every clock set back, a read at an acknowledged write's timestamp was refused as in the future (P10, P18). | [The wall clocks were taken to bound the other stores' time.](../bugs/bug-future-with-clocks-set-back.md) |
| N6 | Under TLS, one clock that was a year behind shut its node out, and two ranges waited for it after a reboot (P11, P39). | [The certificates were not yet valid by that clock.](../bugs/bug-clock-before-the-certificates.md) |
| N7 | A transaction was acknowledged 0.1 s before a second disk was lost. After the recovery every repeat of it got "outcome unknown" (P34, P49). | It fell in the time that a rebuilt range may lack, where [a repeat is not confirmed](../bugs/bug-repeat-after-a-recovery.md). 37de9da narrows that time, and this run was not repeated on it. |
| N8 | In a `tangle` of 12 s, a node called every range available for 8 s while no count of all ranges succeeded (P53). Both runs failed in the same stretch, and no answer was wrong. | Not starvation, since the first run's median request took 17 to 40 ms meanwhile. Probably the cuts, which moved every 1.2 s, never ailed one replica for the 2 s that status waits. That is not proved. It was [seen before](../decisions/black-box-check.md). [The fix of F52](../bugs/f52-links-that-fail-in-turn.md), which showed alike, came later, and no check has seen it since. |
| N9 | The same check failed in `copies`, at a different moment in each run. No answer was wrong. | [The collector of garbage never rested.](../bugs/bug-heap-limit-of-a-small-node.md) Every part of the keys was served, with medians of up to 300 ms, scans took nearly all of their 2 s, and nodes logged waits of up to 0.66 s for a processor. This storm has `node.memory=64MiB`, and did a sixth of the operations of `every-fault`. Side by side, 59bf68e was about as slow and failed alike, so the fixes did not cause it. |

## The check after the last fixes

A third reader ran all four lanes of `scripts/promises.sh` side by side, once, on twenty cores of a crowded machine whose load average was 23 to 110.
All 28 runs finished, and 24 passed. None showed a lost write or a wrong answer.

| commit | run | seed | operations | verdict |
| --- | --- | --- | --- | --- |
| 4f0f4ca | `every-fault` | 305606909 | 297,665 | passed |
| 4f0f4ca | `every-fault-tls` | 925605645 | 245,528 | passed |
| 4f0f4ca | `copies` | 833444718 | 61,041 | **failed**: N10, and see below |
| 4f0f4ca | `tangle` | 489567435 | 50,369 | passed |
| 4f0f4ca | `mixed` | 312357732 | 10,932 + 26,404 | **failed**: N10 |
| 4f0f4ca | `limited` | 612975883 | 12,799 + 13,747 | passed |
| 4f0f4ca | `clocks` | 983966533 | 11,302 + 12,780 | passed |
| 4f0f4ca | `recover` | 561691484 | 15,084 + 15,578 | passed |
| 4f0f4ca | `power` | 215747873 | 17,695 + 24,764 | passed |
| 4f0f4ca | `slow-syncs` | 878587876 | 8,703 + 5,795 | **failed**: N11 |
| 4f0f4ca | `fsync` | 839341747 | 438 | passed |
| 4f0f4ca | `corrupt` | 846093827 | 4,038 | passed |
| 4f0f4ca | `disk-needed` | 906917842 | 278 | passed |
| 4f0f4ca | `disk-all-full` | 330092356 | 780 | passed |
| 4f0f4ca | `space` | 606418739 | 32,278 | passed |
| 4f0f4ca | `kept` | 128381281 | 24,988 | passed |
| 4f0f4ca | `access` | 999088106 | 42,756 | passed |
| 4f0f4ca | `alone` | 183186632 | 9,633 | passed |
| 4f0f4ca | `bank` | 244790026 | 29,292 | passed |
| 4f0f4ca | `dated-ids` | 162187271 | 8,018 | passed |
| 4f0f4ca | `dead-callers` | 476566835 | 1,750 | passed |
| 4f0f4ca | `deposed` | 14364498 | 17,194 | passed |
| 4f0f4ca | `elastic` | 336325372 | 215,103 | passed |
| 4f0f4ca | `fold-one-down` | 625675105 | 44,569 | passed |
| 4f0f4ca | `forgetful-reboot` | 682683208 | 20,010 | passed |
| 4f0f4ca | `reboot-in-turn` | 196806173 | 41,396 | passed |
| 4f0f4ca | `undecided` | 908823018 | 2,180 | passed |
| 4f0f4ca | `wide` | 226233006 | 121,902 | **failed**: N4 |

In `mixed`, after the script had waited its minute in vain, the old store of N10 was declared gone by hand. The cluster was whole within 4 s, everything was read back, and only `script` failed.

`copies` was left alone, so it never served again and read nothing back. Besides `script`, `recovery`, `self-check` and `holds`, it failed `durable` (6,441), `balanced` (25), `undecided` (7), `linearizable` (4),
`exact-at` (3), `floor` (2) and `snapshot` (1). The report prints three cases of each. Those of `durable` were not read back, and those of `undecided` are adds of unknown outcome during the outage.
The others come down to five transactions of unknown outcome whose receipts had not been read: a transfer of exactly the amount by which the balance differs, and four deletes of the spans that were seen empty.
Afterwards the nodes were started on their folders, and the old store was declared gone. The cluster was whole within 3 s, and held the receipts of those five, and of all 1,265 acknowledged transactions
that put one in their first branch. The other keys were not compared, and the cases that the report does not print were not traced.

| | bug | cause |
| --- | --- | --- |
| N10 | With all five nodes up, over half of the ranges stopped until an operator acted (P11, P42, P44). Damage had made a node set its store aside, and it had refilled. Later a copy took another store's place and was killed, nodes rebooted, and the copy was declared gone. | After a forced removal a range waits for every store that is neither reachable nor gone, even one that was set aside and holds no replica. This is the exception X13. `seam status` names the store, and `seam node remove --force` of it ends the wait. [Only the process that had set the store aside knew to declare it gone](../bugs/bug-replaced-but-not-gone.md), which has since been fixed. |
| N11 | Two transactions with request IDs were repeated for 75 s, and never got an answer, so `replay-undecided` failed (perhaps P35). No other check did. | [Each repeat began anew](../bugs/bug-repeats-began-anew.md), which has since been fixed, but for repeats through a new client (the known issue `repeat-begins-anew`). Faults ran for over nine tenths of that time, with 78 kills in 93 s and syncs of up to 640 ms, and each attempt had at most 2 s. Other transactions took up to 52 s, and 0.9 s at the median. |
| N12 | When the five nodes of `copies` were first started again by hand, all rebooted and all at new addresses, one stayed apart from the other four, though `--join` named all five (P62). It did so for 49 s, and again after a restart, and no log said why. At their old addresses all five met within 5 s. | [News was dialed at the neighbors' old addresses](../bugs/bug-moved-node-stays-apart.md), which has since been fixed. |
| N4 | **Open then; see [the seventh check](#the-seventh-check).** In `wide`, 1 of 65 counted scans succeeded through each API, and it demands 50 (P35, X16). The rest ran out of time, and no answer was wrong. | Not found. The machine was at its most crowded, but starvation is not shown: the median get took 18 ms, and 234 of 237 snapshot scans succeeded through the Go client. Of the Go client's 64 failures, 22 say that a range's writers had waited long for other fences. |

## The fourth check

A fourth reader had four cores of a machine whose load average was 56 to 115 after the first minutes. Two runs, or a run and a build or tests, nearly always shared those cores,
so many runs did a third of the usual operations or fewer. A commit with + also had the new scenarios, and the fixes that this check had made by then.

| commit | run | seed | operations | verdict |
| --- | --- | --- | --- | --- |
| 61a023f | `mixed` | 452703032 | 18,635 + 31,091 | passed |
| 61a023f | `limited` | 785528033 | 15,245 + 19,434 | passed |
| 61a023f | `clocks` | 107555336 | 10,498 + 19,441 | **failed** `replay-deadline`: the whole machine was suspended during it, and every log has the gap |
| 61a023f | `recover` | 289981554 | 13,087 + 7,924 | passed |
| 61a023f | `every-fault`, `every-fault-tls` | 576658848, 255462345 | 85,152; 77,590 | passed |
| 61a023f | `copies` | 384789267 | 10,712 | **failed** `sufficient`, and `script`: it was not whole a minute after a reboot, at 67 operations a second |
| 61a023f | `tangle` | 616775975 | 18,900 | **failed** `sufficient` |
| 61a023f+ | `forger`, as first written | 471790387 | 86,173 | **failed**: N13 |
| 61a023f+ | `intruder`, as first written, three times | 607406359 | 53,960; 9,631; 18,897 | **failed**: N14, and see below. The second met the suspension. |
| 61a023f+ | `intruder`, with the fix of N14 | 607406359 | | stopped by hand after two attacks, to shorten the script |
| 61a023f+ | `intruder` | 447924492 | 78,447 | passed; no node took over 304 MiB of its 512 |
| 61a023f+ | `forger` | not kept | 15,904 | **failed** `sufficient` |
| aa8f639+ | `power` | 621614344 | 13,364 + 8,180 | passed |
| aa8f639+ | `fsync`, `disk-needed`, `disk-all-full` | 836090871, 479308844, 726029338 | 431; 278; 780 | passed |
| aa8f639+ | `undecided`, `dead-callers`, `corrupt`, `unmended` | 660472392, 7997690, 996119253, 828415886 | 1,098; 1,743; 4,038; 6,150 | passed |
| aa8f639+ | `swamped` | 847058849 | 228 | **failed**: N16 |
| aa8f639+ | `forger` | 211172238 | 7,895 | **failed**: N15 |
| aa8f639+ | `copies`, again | 384789267 | 21,798 | **failed** `sufficient`, for three kinds of transaction |
| aa8f639+ | `tangle` and `clocks`, again | 616775975, 107555336 | 33,738; 11,108 + 14,052 | passed |
| 3a9edb8+ | `forger` and `swamped`, with the fixes of N15 and N16 | 211172238, 847058849 | 42,435; 228 | passed |
| 3a9edb8+ | `slow-syncs` | 884025067 | 9,385 + 5,167 | **failed**: N11, for six writes |
| 3a9edb8+ | `access` | 692761996 | 6,561 | passed |
| 3a9edb8+ | `bank` | 640294233 | 9,798 | **failed** `sufficient` |
| 11f6cc0+ | `mixed` | 239375484 | 16,363 + 8,753 | **failed**: N17 |
| 11f6cc0+ | `forger` | 298286390 | 27,012 | **failed** `sufficient` |
| 11f6cc0+, and 61a023f | `bank`, each with the cores to itself | 640294233 | 11,872; 10,415 | passed; **failed** `sufficient` |
| 11f6cc0+, and 61a023f | 25 s of a replay with `kill` and `pause`, side by side | 5 | 4,038 + 3,435; 4,165 + 2,884 | passed |
| 6a6ec5d | `mixed`, again, with the cores to itself | 239375484 | 18,435 + 19,257 | passed |

The two comparisons with 61a023f were to learn whether the latest changes had slowed transactions, and they had not. Crowding is the likely cause of the failures of `sufficient`, but only `tangle` and `bank` passed with the same seed and more room.
The scenarios `alone`, `dated-ids`, `deposed`, `elastic`, `fold-one-down`, `forgetful-reboot`, `kept`, `reboot-in-turn`, `space` and `wide` were not finished or not played, so P38, P52 and P54 were not checked again.

The first run of `intruder` ended with status calling 176 ranges under-replicated. Status's reasons were not recorded, as they now are. The logs of all three nodes, which otherwise have dozens of lines a second, stop
at 11:06:49.3 and go on at 11:06:59.4, two seconds before the wait ran out. None tells of a silent peer or a stalled disk, so the machine probably stood still. N14 had made over 200 ranges in the two seconds before.
A new range's followers are behind for a moment, and status reports one that is so at two looks 2 s apart. That fits the count, but it was not reproduced. Without such a gap, N14 kept another run from being whole.

| | bug | cause |
| --- | --- | --- |
| N13 | A limited client that kept waiting for its own held keys had status call one range unavailable for as long as it liked, and so could raise that alert. No answer was wrong. | [Every long wait counted, whoever had caused it.](../bugs/bug-callers-falsify-status.md) That has since been fixed. |
| N14 | A range was split 3,014 times in a minute (P11, P60). | [A large value was its last.](../bugs/bug-large-last-value.md) |
| N15 | One read by a limited client ended all three nodes (P11, P56). | [A refusal was taken for a read to confirm.](../bugs/bug-refused-current-read.md) |
| N16 | Status did not tell of overload (P53). | [It missed refusals for want of memory.](../bugs/bug-overload-for-want-of-memory.md) |
| N17 | As N11, but with no slow syncs: four writes had no answer after 75 s of repeats (P35). `replay-read` (164) and `replay-write` (19) then failed too. | [A span delete's repeats waited for held keys, and its last piece was missing from the judge's model.](../bugs/bug-span-delete-repeats-waited.md) Both have since been fixed. What is left is the known issue `repeat-begins-anew`. |

## Why `copies` does too little on four cores

`copies` with the seed 833444718 failed `sufficient` after [the fix for stores that were never declared gone](../bugs/bug-replaced-but-not-gone.md), so it was run again on four cores, with and without the latest changes.

| commit | run | operations | etcd transfers, of 30 needed | verdict |
| --- | --- | --- | --- | --- |
| 0773736 | `copies`, beside other tests | 26,273 | 21 | **failed** `sufficient` |
| 0773736 | `copies`, alone | 27,139 | 16 | **failed** `sufficient` |
| 61a023f | `copies`, alone | 27,291 | 22 | **failed** `sufficient` |
| 0773736 | `mixed`, seed 312357732, which had shown N10 | 16,818 + 19,452 | 205 | passed |

Each recovered, and every other check held. Alone, the storm kept 3.5 of the four cores busy on either commit. Puts then took about 200 ms, and the median etcd transaction 1 to 2 s of the 2 s that it is given. A transfer needs two in a row.
So the storm is short of processors, and was before these changes. [Most of that went to the collector of garbage](../bugs/bug-heap-limit-of-a-small-node.md).

## The fifth check

A fifth reader ran all five lanes of `scripts/promises.sh` side by side, once, on twenty cores. `wide` and `bank` had a sixth lane, so that all would end in time.
The load average was 23 to 300. Over ten seconds at a time, the host took up to 39% of those cores' time. All 32 runs finished, and 30 passed. None showed a lost write or a wrong answer.

| commit | run | seed | operations | verdict |
| --- | --- | --- | --- | --- |
| 5e7f540 | `every-fault` | 748501111 | 112,638 | passed |
| 5e7f540 | `every-fault-tls` | 18539857 | 233,203 | passed |
| 5e7f540 | `copies` | 588146333 | 114,766 | passed |
| 5e7f540 | `tangle` | 302315809 | 61,743 | passed |
| 5e7f540 | `mixed` | 79596282 | 15,890 + 10,875 | passed |
| 5e7f540 | `limited` | 753813114 | 13,324 + 11,192 | passed |
| 5e7f540 | `clocks` | 242034356 | 12,174 + 13,181 | passed |
| 5e7f540 | `recover` | 163516480 | 14,283 + 12,204 | **failed** `recovery` and `undecided`: N18 |
| 5e7f540 | `power` | 705592611 | 13,282 + 10,179 | passed |
| 5e7f540 | `slow-syncs` | 869317917 | 9,617 + 6,599 | passed |
| 5e7f540 | `fsync` | 654799601 | 429 | passed |
| 5e7f540 | `corrupt` | 71540649 | 4,038 | passed |
| 5e7f540 | `disk-needed` | 809920390 | 278 | passed |
| 5e7f540 | `disk-all-full` | 78203863 | 780 | passed |
| 5e7f540 | `space` | 905280366 | 35,732 | passed |
| 5e7f540 | `kept` | 275516463 | 25,735 | passed |
| 5e7f540 | `unmended` | 88331000 | 100,307 | passed |
| 5e7f540 | `alone` | 482716357 | 9,984 | passed |
| 5e7f540 | `bank` | 806429719 | 15,616 | passed |
| 5e7f540 | `dated-ids` | 291154458 | 5,762 | passed |
| 5e7f540 | `dead-callers` | 56282022 | 1,750 | passed |
| 5e7f540 | `deposed` | 570342601 | 18,442 | passed |
| 5e7f540 | `elastic` | 490202120 | 183,182 | passed |
| 5e7f540 | `fold-one-down` | 396067215 | 48,478 | passed |
| 5e7f540 | `forgetful-reboot` | 592661218 | 21,413 | passed |
| 5e7f540 | `reboot-in-turn` | 566716721 | 41,552 | passed |
| 5e7f540 | `undecided` | 700219821 | 1,819 | passed |
| 5e7f540 | `access` | 289097300 | 17,774 | passed |
| 5e7f540 | `intruder` | 321821775 | 107,995 | passed |
| 5e7f540 | `forger` | 333461725 | 77,804 | passed |
| 5e7f540 | `swamped` | 573845141 | 228 | passed |
| 5e7f540 | `wide` | 278504798 | 46,570 | **failed** `sufficient`: N4 |
| 5e7f540 | `wide`, again, to learn whether the other lanes were the cause | 278504798 | 77,985 | **failed** `sufficient`: N4 |

| | bug | cause |
| --- | --- | --- |
| N4 | **Open then; see [the seventh check](#the-seventh-check).** In `wide`, 7 current counts of about 65 succeeded through each API, and it demands 50 (P35, X16). Played again, 2 and 3 did. The rest ran out of time, and every other check held. | Not found, and the other lanes were not the cause. In the first run the load average reached 300, and the median get took 77 ms. The second had the twenty cores to itself after its first seconds. Its median get took 33 ms, and 141 of 148 snapshot scans succeeded. Its 27 nodes still left under a fifth of the cores idle, and the host took 6 to 20%, so starvation is neither shown nor ruled out. Of the Go client's 61 failures, 44 name no range, and 12 end with a replica that does not lead. |
| N18 | **[The test was wrong](../reviews/changed-fault-tests.md#the-replays-recoveries), and has been replaced.** In `recover`, a transfer with a request ID was repeated as a range's second disk was lost. After the recovery, all 237 repeats over 90 s were told that the outcome was unknown (P34, P49). The cluster served everything else 0.4 s after the faults ended. | [A rebuilt span confirms its part only on proof](../../docs/transactions.md), and the README's limits say so. The replay judges its own such transactions by their receipts. The storm beside it insists on an answer (`settleAdds`), so it failed `recovery`. It then never repeated another transfer, which had been cancelled as the load ended, so two balances were `undecided`. |

The two balances of N18 were then judged by hand. All 24 balances that were read back equal the sums of the adds that were acknowledged or whose receipts are there.
So neither transfer happened, in any part. The reads of those two balances during the run were not judged.

The promises that the list marks "nothing yet" were not checked, nor were the scenarios that the script leaves out, such as `upgrade` and the overload drills.
The README's known issues were left to their own tests. The seeds of earlier failures were not played again, but `copies`, `mixed`, `slow-syncs` and `forger`, which had shown N10, N11, N13 and N17, passed with new ones.
No run moves every node to a new address, as N12 did.

## The sixth check

A sixth reader had six cores of a machine whose load average was 35 to 95, and nearly always ran two clusters on them. A commit with + also had the changes that this check had made by then.
No run showed a lost write or a wrong answer, but for the control that was meant to.

| commit | replay | seed | operations | verdict |
| --- | --- | --- | --- | --- |
| b48ec34 | `mixed` | 536389144 | 19,332 + 22,874 | passed |
| b48ec34 | `limited` | 417857487 | 12,190 + 11,605 | passed |
| b48ec34 | `clocks` | 408915782 | 12,437 + 19,331 | passed |
| b48ec34 | `recover` | 960262499 | 12,457 + 9,888 | passed |
| b48ec34+ | only the fault `recover`, by [the stricter rule](../reviews/changed-fault-tests.md#the-replays-recoveries), as are all below | 319788491 | 14,002 + 12,866 | **failed**: N19 |
| b48ec34+ | `recover`, with the seed of N18 | 163516480 | 13,922 + 10,852 | passed |
| b48ec34+ | `recover` and `hail`, 5 nodes, odd keys | 226036193 | 13,316 + 12,081 | passed |
| b48ec34+ | only `recover`, with the fix of N19, twice | 319788491, 742895996 | 14,685 + 28,224; 15,081 + 26,916 | passed |
| b48ec34+ | `recover` and `hail`, 5 nodes, odd keys, with that fix | 818813304 | 10,723 + 10,551 | passed |
| fd36f12, before its last rebase | `recover`, `kill`, `replace` and `pause` | 680462512 | 10,027 + 5,225 | passed |

The other runs were of a judge that shares no code with the project, and knows only the commands and the etcd API. Ranges had 8 KiB and logs 8 entries, ranges merged after 1 s, and `node.dead-after` was 1 s to an hour.
It appended and archived with plain `Put`, nested `Txn` and `DeleteRange`, and judged every row of current, recent and past reads, also by `RangeStream` and in descending order.
It audited transfers at one revision through different nodes, and repeated `seam add` and `seam transfer` under their request IDs.
It killed, paused and wiped nodes, and restored copies that were made while they were stopped, paused or running, some from before a wipe. It often struck again while a node was refilling.
Before it harmed another disk it asked only status and `/readyz`, and no operator helped.

| commit | run | seed | answers | verdict |
| --- | --- | --- | --- | --- |
| b48ec34 | P38, as first written | 802252579 | 416 | **failed** by its own mistake: it asked for recent reads from a node whose peers were paused, which may refuse them |
| b48ec34 | P38, on 3 and on 5 nodes | 331145346, 577666091 | 368; 353 | passed: only the contacted follower counted the reads, and it answered at a revision with all the others paused |
| b48ec34 | P54, with values of 50 KB and of 3 KB, and ranges of 2 MiB | 581904, 339023277 | | passed: whole folders went from over 250 MiB to under 50 within 20 s, also on a node that missed the delete |
| b48ec34 | P52 | 267608003 | 93,781 | passed: folders that were due stayed while a peer was paused. They went 115 s after the cluster was whole, as its ranges kept changing. |
| b48ec34 | 3, 5 and 3 nodes | 563838123, 948782256, 176828884 | 47,816; 36,792; 25,719 | passed |
| b48ec34+ | 4, 3 and 5 nodes | 138031056, 177224305, 294176200 | 18,153; 23,644; 38,997 | passed |
| e92a09b | the control: every folder is put back, across a reboot | 802981569 | 3,553 | **failed**, as it must, by lost writes, undone deletes and an ID that applied twice |
| e92a09b | 3, 4 and 3 nodes, mostly restored | 10018295, 927054488, 297867773 | 67,152; 114,245; 101,718 | every answer was right, but each once waited over 30 s to be whole: N20, which was traced in the third |
| c8340f4+ | the third again, with the fix of N20 | 297867773 | | **failed**: N21. It was stopped, and its reads were not judged. |
| fd36f12, before its last rebase | the same, with the fix of N21 too | 297867773 | 61,309 | passed, and no wait to be whole took 5 s |
| fd36f12 | 5 nodes | 588597542 | 18,825 | passed |

| | bug | cause |
| --- | --- | --- |
| N19 | Repeats of transactions that had committed before the time that a recovery showed were left unknown (P34, P49). | [A merged range covered the gaps of different recoveries by one.](../bugs/bug-gaps-covered-across-recoveries.md) That has since been fixed. |
| N20 | A restored node was not ready for up to 35 s (P11, P60). | [It chased a range that kept splitting.](../bugs/bug-voter-chased-a-splitting-range.md) That has since been fixed. |
| N21 | Status called every range whole, another disk was restored on its word, and four ranges lost their majority (P11, P53). | [It counted a joint range's voters together.](../bugs/bug-status-of-a-joint-range.md) That has since been fixed. |

At fd36f12, `TestStormOfThreeNodes` failed `sufficient` once, beside the judge's five nodes and other tests on the same six cores. It did 9,507 operations, and one etcd transaction of the two needed.
With the cores to itself it passed three times, each with about 100,000 operations and over 120 such transactions.

The other four lanes were not run, and the judge cut no link and no power. No replay was added to the `system` tests. Their storms take turns, so it would lengthen them, and replays have failed on starved machines (N11, N17).

## The seventh check

A seventh reader ran all five lanes of `scripts/promises.sh` side by side, once, on 26 cores that other tests used too. A sixth lane played `wide` with the seed that had failed in the fifth check.
The load average was 60 to 290. Over ten seconds at a time, the host took up to 13% of those cores' time. The script's 32 runs all passed, and the sixth lane's failed. None showed a lost write or a wrong answer.

| commit | run | seed | operations | verdict |
| --- | --- | --- | --- | --- |
| df6a9a9 | `every-fault` | 357727474 | 311,905 | passed |
| df6a9a9 | `every-fault-tls` | 121116951 | 311,519 | passed |
| df6a9a9 | `copies` | 784653955 | 176,902 | passed |
| df6a9a9 | `tangle` | 444773962 | 48,543 | passed |
| df6a9a9 | `mixed` | 940938535 | 18,023 + 24,600 | passed |
| df6a9a9 | `limited` | 5402748 | 16,534 + 25,565 | passed |
| df6a9a9 | `clocks` | 801297677 | 12,020 + 31,674 | passed |
| df6a9a9 | `recover` | 350760780 | 13,491 + 14,775 | passed |
| df6a9a9 | `power` | 207029089 | 17,670 + 20,401 | passed |
| df6a9a9 | `slow-syncs` | 168606718 | 9,420 + 7,992 | passed |
| df6a9a9 | `fsync` | 568946810 | 441 | passed |
| df6a9a9 | `corrupt` | 457485531 | 4,038 | passed |
| df6a9a9 | `disk-needed` | 466974065 | 278 | passed |
| df6a9a9 | `disk-all-full` | 536669405 | 780 | passed |
| df6a9a9 | `space` | 975398719 | 43,780 | passed |
| df6a9a9 | `kept` | 390707521 | 27,015 | passed |
| df6a9a9 | `unmended` | 13162953 | 115,199 | passed |
| df6a9a9 | `alone` | 225895 | 10,347 | passed |
| df6a9a9 | `bank` | 414049795 | 18,335 | passed |
| df6a9a9 | `dated-ids` | 241864452 | 7,124 | passed |
| df6a9a9 | `dead-callers` | 858737941 | 1,760 | passed |
| df6a9a9 | `deposed` | 106926082 | 19,917 | passed |
| df6a9a9 | `elastic` | 390067346 | 201,020 | passed |
| df6a9a9 | `fold-one-down` | 570552459 | 46,353 | passed |
| df6a9a9 | `forgetful-reboot` | 74347676 | 21,684 | passed |
| df6a9a9 | `reboot-in-turn` | 776380166 | 42,077 | passed |
| df6a9a9 | `undecided` | 467431193 | 2,388 | passed |
| df6a9a9 | `access` | 834956077 | 41,784 | passed |
| df6a9a9 | `intruder` | 586911444 | 192,778 | passed |
| df6a9a9 | `forger` | 279878894 | 96,586 | passed |
| df6a9a9 | `swamped` | 428777541 | 228 | passed |
| df6a9a9 | `wide` | 997935175 | 116,190 | passed |
| df6a9a9 | `wide`, beside all five lanes | 278504798 | 81,926 | **failed** `sufficient`: N4 |
| df6a9a9 | `wide`, again after the lanes had ended, to learn whether they were the cause | 278504798 | 131,607 | passed |

These are the current counts that succeeded in the three runs of `wide`, each with 27 nodes. It demands 50 through each API. No run had the cores to itself: as the last began, so did another run of `wide`, which was no part of this check.

| seed | beside | highest load average | median get | Go client | etcd API |
| --- | --- | --- | --- | --- | --- |
| 278504798 | five lanes | 286 | 24 ms | **36** of 73 | **35** of 75 |
| 997935175 | up to three lanes | 141 | not kept | 71 of 93 | 57 of 89 |
| 278504798 | no lane | 175 | 10 ms | 73 of 96 | 71 of 95 |

| | bug | cause |
| --- | --- | --- |
| N4 | **[Its cause is fixed](../bugs/bug-wide-counts.md), but `wide` can still fail on starved cores** (P35, X16). The seed that had 2 to 7 counts through each API now had 35 and 36 beside five lanes, and 71 and 73 without them. Every other check held. | Very likely a want of processors, since the same program and faults passed with more room. A count has 4 s. Of those for which 2 s or more were free of faults, 16 of 34 succeeded in the failed run, and 45 of 50 in the other. All but two of the 77 failures ran out of time, and none names the bars that were the old cause, though most name no reason. The attempts were not traced. |

The promises that the list marks "nothing yet" were not checked, nor were the scenarios that the script leaves out. The README's known issues were left to their own tests, and no commit after df6a9a9 was played.

## Why folders that were set aside took 115 s to go

It is no bug. P52 says when such a folder may not be deleted, and not how soon it must be. A damaged store may have any key, so it goes only when one round of questions finds every range with three voters that are up to date. A node asks every 3 s.
A range that is splitting or merging has, for a moment, a follower that is behind. On three nodes with 50 ranges, that alone failed 1 round of 40 at 5 changes a second, and 31 of 40 when the changes followed each other 10 ms apart.
That explains such a wait, though the run itself left no log of the refusals. To add up the answers of several rounds would delete on old news, so the rule stays. A node whose disk is nearly full says what is in the way, and an operator may move it.

## The eighth check

An eighth reader had six cores of a machine whose load average was 50 to 80, and ran the lanes of `scripts/promises.sh` two at a time, mostly beside one more cluster. A commit with + also had the changes that this check had made by then.
Thirty of the 32 runs passed. None showed a lost write or a wrong answer, though one seemed to.

| commit | run | seed | operations | verdict |
| --- | --- | --- | --- | --- |
| 2fe6910 | `every-fault` | 448618356 | 132,775 | passed |
| 2fe6910 | `every-fault-tls` | 97773650 | 97,581 | passed |
| 2fe6910 | `copies` | 137130179 | 67,978 | **failed**: N22 |
| 2fe6910 | `tangle` | 473311483 | 27,425 | passed |
| 2fe6910 | `mixed` | 457560809 | 17,365 + 13,495 | passed |
| 2fe6910 | `limited` | 306524441 | 13,374 + 13,286 | passed |
| 2fe6910 | `clocks` | 723611857 | 10,501 + 10,082 | passed |
| 2fe6910 | `recover` | 666412190 | 13,985 + 12,303 | passed |
| 2fe6910 | `power` | 684055610 | 14,857 + 11,369 | passed |
| 2fe6910 | `slow-syncs` | 240508143 | 9,498 + 5,442 | passed |
| 2fe6910 | `fsync` | 281780066 | 438 | passed |
| 2fe6910 | `corrupt` | 491432263 | 4,038 | passed |
| 2fe6910 | `disk-needed` | 413629553 | 278 | passed |
| 2fe6910 | `disk-all-full` | 968310926 | 780 | passed |
| 2fe6910 | `space` | 170225039 | 26,450 | passed |
| 2fe6910 | `kept` | 609937932 | 27,181 | passed |
| 2fe6910 | `unmended` | 631310956 | 67,578 | passed |
| 2fe6910 | `alone` | 527352525 | 11,131 | passed |
| 2fe6910 | `bank` | 977114900 | 12,536 | passed |
| 2fe6910 | `dated-ids` | 643853780 | 7,648 | passed |
| 2fe6910 | `dead-callers` | 95374312 | 1,750 | passed |
| 2fe6910 | `deposed` | 140501852 | 17,704 | passed |
| 2fe6910 | `elastic` | 952696495 | 164,556 | passed |
| 2fe6910 | `fold-one-down` | 743980509 | 48,590 | passed |
| 2fe6910 | `forgetful-reboot` | 394317508 | 21,254 | passed |
| 2fe6910 | `reboot-in-turn` | 308706393 | 39,711 | passed |
| 2fe6910 | `undecided` | 494553846 | 2,174 | passed |
| 2fe6910 | `wide` | 43637977 | 30,310 | **failed** `sufficient`: N4 |
| 2fe6910 | `access` | 11149796 | 13,622 | passed |
| 2fe6910 | `intruder` | 891729729 | 98,797 | passed |
| 2fe6910 | `forger` | 689838909 | 35,730 | passed |
| 2fe6910 | `swamped` | 537668776 | 228 | passed |
| 3ce98f1+ | `copies`, with [the changed operator](../reviews/changed-fault-tests.md#the-operator-of-a-storm-after-damage-to-a-nodes-own-files). It deleted `CLUSTER` again. | 137130179 | 125,587 | passed |
| baabe0e, before its last rebase | `every-fault` | 968721419 | 203,994 | passed |
| baabe0e, before its last rebase | `mixed` | 961611730 | 20,065 + 26,247 | passed |
| baabe0e, before its last rebase | `recover` | 965592361 | 13,839 + 14,301 | passed |
| baabe0e, before its last rebase | `slow-syncs` | 13865948 | 10,365 + 8,377 | passed |
| ed654da | `copies` | 741854550 | 116,982 | passed |
| ed654da | `unmended` | 147019374 | 76,932 | passed |

| | bug | cause |
| --- | --- | --- |
| N22 | **The test was wrong.** Thirteen ranges stayed unavailable after a forced removal and a reboot. They waited for a store that had been set aside 35 s earlier, when `damage` deleted its `CLUSTER`. | Such a store is left to an operator, and status named it. The storm's operator did not declare it gone. The folders were started again and still waited; six seconds after `seam node remove --force` all were whole, and `seam check` passed. |
| N4 | `wide` had 4 current counts through each API, of the 50 that it demands. Every other check held. | Its 27 nodes had six cores, which a compiler and another cluster used too. The median current get took 506 ms, where it took 10 ms in the last run that passed, and a count has 4 s. This says nothing of how it fares with enough cores. |

The run of N22 also failed `durable`, `exact-at`, `snapshot` and `linearizable`, for two keys that had vanished and thousands that could not be read back. The judge takes a transaction of unknown outcome for undone if nobody saw its receipt, and the receipts were out of reach.
Two such transactions had deleted those keys. Once the cluster served, all its keys were read and added to the history, and those four checks passed. Thirteen balances stay `undecided`, as their adds were never repeated.

The other runs were of [the sixth check's judge](#the-sixth-check), which knows only the commands and the etcd API, with faults that no lane has. It now also reads each of some writes at the revision of a later read of another key.
Nodes had the default folder for sync counters, and in three runs one machine's name.

| commit | faults | seed | answers | verdict |
| --- | --- | --- | --- | --- |
| 2fe6910 | one file harmed, also under a running node; one file or folder put back; a copy poured over the folder; half of these while one peer lagged and the other was dead | 466273465 | 30,088 | passed |
| 2fe6910 | one, two or three nodes started on old or empty folders, and later on their own again; folders moved, rotated, emptied under a node, or copied from a peer | 396644267 | 22,572 | passed |
| 2fe6910 | one to three disks full to the last byte, with kills meanwhile | 39382451 | 29,712 | passed |
| 2fe6910 | 4 nodes, each start with other settings: `history.keep` from 1 s to an hour, and so on; kills, wipes and restores | 923517092 | 31,963 | passed |
| 2fe6910 | copies from when the cluster had one or two nodes, with only the first in `--join` | 436089134 | 15,398 | passed; a first try ended in a panic of the judge's own |
| 2fe6910 | limits on the size and number of files; system calls that fail, on one node or all; kills at a chosen call | 341084868 | 41,464 | passed |
| 2fe6910 | each of 17 kinds of failure of a system call, on all nodes, through a restart | 651936373 | 14,333 | passed, and no store was set aside |
| 2fe6910 | each of seven kinds of call hangs on one node; then syncs of 1.5 s on two, and 1 s on three | 656460831 | 42,001 | every answer was right, and no hang kept a request for 2 s. **Failed** on slow disks: no count in 25 s, and no transaction in tries of 10 s. |
| 2fe6910 | only the slow syncs, with 60 s for each request | 656460831 | 2,922 | every answer was right, and transactions took 5 to 21 s. **Failed**: no count in 60 s, which is N23. |
| 2fe6910 | syncs of 1.5 s on two nodes, with thirty more writers | 649299808 | 5,504 | passed |
| 04e4455+ | the same, with the fix of N23 | 649299808 | | passed |

| | bug | cause |
| --- | --- | --- |
| N23 | With syncs of a second, a current scan of busy ranges never ended, even if none split or merged (P35, P40). | [Its fences lifted too soon.](../bugs/bug-scans-on-slow-disks.md) That has since been fixed. Spans that also split and merge on such disks were not tried again. |

About a hundred commands were also tried by hand on one node, with odd numbers, reused request IDs and output that cannot be written. None gave a wrong answer.
The scenarios behind four [unexplained failures](../reviews/admitted.md#unexplained-failures) were played too. Only seven of the lanes' runs were played on later commits, none after ed654da, and the README's known issues were left to their own tests.

### A run that was started by mistake

One run of `upgrade` had the client of d9addc0c and the nodes of df6a9a9d, before the protocol's number was raised. Its report named wrong balances and vanished keys.
The old nodes refused every step with a field that they did not know, and the script never got its cluster back, so nothing was read back. As with N22, the judge then takes each transaction of unknown outcome for undone.
The history was not kept, so this was not traced case by case. A storm whose nodes refuse the same steps, and which did read back, showed no wrong answer. Such a client is now refused as it connects.

## The ninth check

A ninth reader ran the five lanes of `scripts/promises.sh` side by side at 06eac37d, on 21 cores that the whole CI and other tests used too. The load average was 70 to 270.
From the fourth minute on, the time that the host took was sampled, and it was mostly 45 to 60% of all processor time. So one lane did not end in the 16 minutes that it had.
Of the 32 runs, 28 passed, 3 failed, and 1 has no verdict. No lost write or wrong answer was found, though one run seemed to show some. No run was repeated.

| run | seed | operations | verdict |
| --- | --- | --- | --- |
| `every-fault` | 137037482 | 99,580 | passed |
| `every-fault-tls` | 389807704 | 80,861 | passed |
| `copies` | 989661158 | 36,364 | passed |
| `tangle` | 325646831 | 28,184 | passed |
| `mixed` | 283875008 | 11,451 + 5,809 | passed |
| `limited` | 139771422 | 8,817 + 5,001 | passed |
| `clocks` | 82505223 | 7,569 + 4,347 | passed |
| `recover` | 146535862 | 11,237 + 6,526 | passed |
| `power` | 657134395 | 10,623 + 5,703 | passed |
| `slow-syncs` | 555285156 | 6,617 + 1,500 | **failed** `replay-undecided`, and so `replay-read` and `replay-write`: N25 |
| `fsync` | 866218561 | 419 | passed |
| `corrupt` | 528498828 | 4,038 | passed |
| `disk-needed` | 917724491 | 280 | passed |
| `disk-all-full` | 455188684 | 780 | passed |
| `space` | 961839880 | 15,968 | passed |
| `kept` | 13096853 | 19,848 | passed |
| `unmended` | 575329719 | 42,541 | passed |
| `alone` | 978701858 | 9,879 | passed |
| `bank` | 223006422 | 12,401 | **failed** `sufficient`: N24 |
| `dated-ids` | 447842117 | 3,880 | passed |
| `dead-callers` | 838583545 | 1,762 | passed |
| `deposed` | 563633881 | 16,502 | passed |
| `elastic` | 159359019 | 177,176 | passed |
| `fold-one-down` | 539517916 | 27,815 | passed |
| `forgetful-reboot` | 42743130 | 18,510 | passed |
| `reboot-in-turn` | 856380000 | 41,249 | passed |
| `undecided` | 934834303 | 1,573 | passed |
| `wide` | 697353711 | | stopped for lack of time, and not judged |
| `access` | 619696827 | 10,443 | passed |
| `intruder` | 980520738 | 55,662 | **failed** `script`: N26 |
| `forger` | 796878043 | 36,358 | passed |
| `swamped` | 955366462 | 228 | passed |

| | bug | cause |
| --- | --- | --- |
| N24 | `bank` made 363 transfers through the Go client, of the 1,000 that it demands, and fell short of six other counts. Every other check held. | Probably the crowded machine, since `bank` is [bound by its processors](../bugs/bug-tests-on-a-crowded-machine.md#what-bank-and-the-backlog-tests-need). The median current get took 321 ms before the first fault, and syncs took 25 to 68 ms after the last. The host's share was not sampled during this run, and was 59% a minute later. |
| N25 | As N11: eight transactions with request IDs had no answer after 75 s of repeats (P35). | [Since reproduced and explained](../bugs/bug-repeat-needs-longer.md), and in part the known issue `repeat-needs-longer`. Faults ran for 68 of the first 76 s, with 47 kills and syncs of up to 640 ms. But three of the eight had been seen to apply by 37 s, and their repeats went unanswered for 38 s more. |
| N26 | During `intruder`'s attack "listings of many holds", `wipe` waited a minute for the cluster to be whole, and gave up. The attacks after that one were not played. Every other check held. | The attack and the fault are those of [the known issue `flood-of-large-writes`](../bugs/bug-flood-of-large-writes.md). Answers fell from about 200 a second to about 20, and came back as the flood ended. But besides one under-replicated range, status called four unavailable, which that issue's file does not record. The crowded machine may be why; that was not shown. |

The run of N25 also had 82 findings of `replay-read` and 31 of `replay-write`, because its unanswered transactions were missing from the judge's model.
The judge adds one at a time, and only if that puts off the first wrong answer. Here two had added to one account at neighboring timestamps, so neither helped alone.
Seven of the eight were put in by hand, each once and whole, at timestamps that answers showed. The 158 writes and 309 reads of the accounts were then run through the judge's model, and all agreed with it.
With only the one that the search can place, 31 writes and 79 reads did not. The saved record cuts long lines, so the other keys could not be judged again, and a branch that depended on them was taken as answered
(or, for one unanswered etcd transaction, as later reads showed it). The other three findings fit three counts that reach beyond the accounts, and in whose span the seven create a key; those counts were not recomputed.

Nothing later than 06eac37d was checked, and the README's known issues were left to their own tests.

## The tenth check

A tenth reader ran the five lanes of `scripts/promises.sh` at 44f1a676, two or three at a time and mostly beside one or two more clusters. Other tests used the same ten cores, and the load average was 60 to 280.
Thirty of the 32 runs passed. No lost write or wrong answer was found, though one run seemed to show some. A judge of the reader's own found P59 broken.

| run | seed | operations | verdict |
| --- | --- | --- | --- |
| `every-fault` | 664682698 | 329,050 | passed |
| `every-fault-tls` | 430478957 | 300,190 | passed |
| `copies` | 753594984 | 184,062 | passed |
| `tangle` | 21853637 | 38,948 | passed |
| `mixed` | 557101901 | 35,558 + 18,202 | passed |
| `limited` | 90366026 | 22,835 + 14,509 | passed |
| `clocks` | 772598284 | 19,874 + 12,460 | passed |
| `recover` | 175825962 | 17,178 + 14,403 | passed |
| `power` | 689944488 | 18,519 + 24,718 | **failed** ten checks, by the reader's own mistake: N27 |
| `slow-syncs` | 15031669 | 8,845 + 10,720 | passed |
| `fsync` | 743688925 | 441 | passed |
| `corrupt` | 330754313 | 4,038 | passed |
| `disk-needed` | 497829256 | 278 | passed |
| `disk-all-full` | 549249622 | 780 | passed |
| `space` | 151496812 | 53,154 | passed |
| `kept` | 464165440 | 29,786 | passed |
| `unmended` | 227581797 | 135,875 | passed |
| `alone` | 761594443 | 9,746 | passed |
| `bank` | 689478530 | 20,155 | passed |
| `dated-ids` | 479813064 | 8,745 | passed |
| `dead-callers` | 576317609 | 1,734 | passed |
| `deposed` | 773383910 | 16,033 | passed |
| `elastic` | 805964044 | 208,816 | passed |
| `fold-one-down` | 439433025 | 52,554 | passed |
| `forgetful-reboot` | 140993798 | 21,470 | passed |
| `reboot-in-turn` | 556779127 | 38,179 | passed |
| `undecided` | 447688026 | 2,124 | passed |
| `wide` | 170739155 | 64,736 | **failed** `sufficient`: N4 |
| `access` | 142075575 | 37,471 | passed |
| `intruder` | 850986473 | 189,231 | passed |
| `forger` | 609219551 | 84,393 | passed |
| `swamped` | 805469108 | 228 | passed |
| `power` again, without that mistake | 689944488 | 24,565 + 19,734 | passed |
| `wide` again, after the check's other runs had ended | 170739155 | 60,855 | **failed** `sufficient`: N4 |

Forty scenarios that the script leaves out were played too, and 37 passed. The three others were played once more, after the check's other runs had ended, and failed again.
That does not show how they fare with room, since other tests kept those cores 96% busy just afterwards. Where a scenario has its own load, such as the ledger's, that is not among the operations.

| scenario | seed | operations | verdict |
| --- | --- | --- | --- |
| `held-scan` | 184076195 | 78 | passed |
| `disputed` | 454868825 | 128 | passed |
| `unheard` | 177343314 | 71 | passed |
| `clocks-storm` | 858691197 | 162,127 | passed |
| `rolling` | 838678529 | 28 | passed |
| `returns` | 309026717 | 28 | passed |
| `restart` | 295609211 | 2,532 | passed |
| `threads-transactions` | 629557306 | 9,764 | **failed** `sufficient`: N29 |
| `upgrade` | 27144756 | 74,740 | passed |
| `disk-hung` | 592147493 | 28 | passed |
| `threads-gate` | 605247071 | 34,960 | passed |
| `large-values` | 850017698 | 5,569 | passed |
| `twitchy` | 798997468 | 89,193 | passed |
| `spread` | 184168119 | 73 | passed |
| `rebuild` | 128729192 | 46 | passed |
| `forgetful` | 177197196 | 20,802 | passed |
| `forgetful-wiped-reboot-ledger` | 12346172 | 768 | passed |
| `threads-lifecycle` | 41859435 | 44,267 | passed |
| `heat` | 593291535 | 28 | passed |
| `threads-clearing` | 710269331 | 27,634 | passed |
| `clocks` | 655369235 | 125,342 | passed |
| `zone` | 511090370 | 109 | passed |
| `clocks-all` | 348937103 | 51,871 | passed |
| `one-way` | 380928196 | 28 | passed |
| `hostile` | 535387790 | 10 | passed |
| `snapshot` | 92724468 | 276,394 | passed |
| `costly` | 96705452 | 10 | passed |
| `cold` | 627215309 | 47,176 | passed |
| `overload` | 913089441 | 28 | **failed** `script`: N30 |
| `overload-etcd-quick` | 961337108 | 28 | **failed** `script`: N30 |
| `overload-large` | 551346059 | 28 | passed |
| `disk-one-full` | 29113962 | 10,296 | passed |
| `disk-full-start` | 893942138 | 28 | passed |
| `grow` | 691072738 | 28 | passed |
| `fold` | 228614167 | 34,080 | passed |
| `scattered-one-down` | 972974159 | 483 | passed |
| `limp` | 500258898 | 132,758 | passed |
| `bank-load` | 928455354 | 37 | passed |
| `threads-replication` | 986568232 | 69,900 | passed |
| `threads-fetch` | 436698421 | 61,655 | passed |
| `threads-transactions` again | 629557306 | 14,420 | **failed** `sufficient`: N29 |
| `overload` again | 913089441 | 28 | **failed** `script`: N30 |
| `overload-etcd-quick` again | 961337108 | 28 | **failed** `script`: N30 |

The reader's own judge uses nothing of the project but its Go client and its commands, and was aimed at what the list marks "nothing yet". Nodes had certificates, and ranges of 32 KiB that were also split and merged by hand.

- Each of eight or twelve writers had a prefix of odd keys. It sent plain `Put` and `DeleteRange`, nested `Txn` with every compare, and requests that are wrong in themselves (P37, P61).
- Readers sent `Range`, `RangeStream` and `Txn`, current, recent and past, with every sort, filter and limit. Each field but the headers inside a `Txn` had to be that of a model. About 1 to 5% of the answers fell beside a span delete or an unanswered write, and were not judged.
- Go calls and commands had deadlines of up to 3 s. Each had to end once, and its error or exit code had to agree with what was read back (P26, P28, P57). No Go call was over 110 ms late.
- No recent read was over 2.5 s old, or over 1 s once no fault had been dealt for 2 s (P17).
- Logs and staged snapshots were measured all along (P59). Where no node restarted, the splits less the merges that the metrics counted had to match the ranges (P65).

*Every fault* here is kills of one, two and all nodes, SIGTERM, pauses of one and two, cuts of a node, a link and one direction, wipes, restores, reboots, renewed certificates and a new authority (P64).

| nodes | faults | seed | answers | verdict |
| --- | --- | --- | --- | --- |
| 3 | a pause and cuts; `log.max-bytes` of 8 MiB | 884947350 | 15,265 | passed |
| 3 | every fault; `log.max-bytes` of 8 MiB | 739783624 | 109,516 | every answer was right. **Failed** P59: N28. Later runs allowed the logs 256 MiB. |
| 5 | pauses, cuts and renewals | 924483280 | 54,797 | passed, with 632 splits and 614 merges |
| 4 | every fault; values of up to 400 KB | 485223057 | 109,015 | passed |
| 5 | kills, wipes, restores, reboots, cuts and pauses of over 62 s | 908381506 | 92,581 | passed |
| 3 | every fault; ranges, logs and staged snapshots of 8 KiB, and times of 1 or 2 s | 309206007 | 67,422 | passed, but P59 was not judged at that size: the logs took 14 MiB, as in N28 |
| 3 | pauses, cuts and five new authorities | 403721590 | 139,310 | passed, with 1,289 splits and 1,245 merges |
| 3 | the control: every folder is put back, across a reboot | 628399407 | 8,663 | **failed**, as it must, by lost writes |

These stories had no other load.

| story | seeds | verdict |
| --- | --- | --- |
| P63: `seam range recover` is started six times and killed if it still runs, often with a survivor, and then run to its end | 139529395, 365920461, 141839702, 659750118, 266092755 | passed. The lost disks exited. Their files change, since their stores open first. |
| the same, and the two lost disks must still hold their keys | 534532107, twice | **failed** by its own mistake, as it started copies of them, which wait as after a reboot. With the folders themselves it passed. |
| P63: one of two lost disks is started at a new address | 167426728, 485482854 | passed |
| P51: backups of all three nodes start together beside the cluster | 442655543, 41591180 | passed: all three exited |
| P36: transactions wait for a lost range that is not their home | 310164296, 598844613 | passed: their other keys answered within 0.6 s. A read at a provisional revision was **refused**, which is the known issue `stm-beside-a-lost-range`. |
| the Raft log of one store is damaged, and later those of two | 389620715 | The one was refilled. With two it **failed** P11, which is the known issue `two-stores-cannot-open`. |
| P55: a folder of 59bf68e, and that program on a present folder | | passed: both were refused, and no byte changed |
| P56: a stranger asks the HTTP port | | passed: only `/healthz` and `/readyz` were served |

| | bug | cause |
| --- | --- | --- |
| N27 | **The reader's mistake.** In `power`, a node could not open `LOCK` after a power cut, and exited. The script stopped, and the storm read nothing back. | The reader's own judge had begun a second earlier, in a mount namespace that kept the node's file system in use. So the same shut-down one was mounted again; the kernel logged no unmount for that cut, as it had for those before. |
| N28 | **The Raft logs outgrow `log.max-bytes`** (P59), with plain puts and no fault. With 32 MiB allowed, they took 9 MiB at 2 MiB/s, 30 at 8, 54 at 14, and 94 and 91 at 20. The README's known issues did not have it. | [Its last fix left this](../bugs/f49-logs-and-deleted-space.md): the files are trimmed once a second, and nothing holds writers back. They keep about four seconds of writes, whatever the setting. |
| N4 | `wide` had 22 and 23 current counts through the two APIs, and then 10 and 6, of the 50 that it demands. Every other check held. | As before, its 27 nodes were short of cores: the median current get took 105 and 97 ms. Nearly all the failed counts of the first run ran out of time, and they were not traced. |
| N29 | `threads-transactions` fell short of four counts, and then of one: 3 transfers through the etcd API, of 5. Every other check held. | Probably [its own delays on too few cores](../reviews/review-of-raft.md#delayed-threads), as in U12. That was not shown. |
| N30 | In `overload` and `overload-etcd-quick` the driver could not offer three times the peak, and lagged by 1 to 5 s. The first still served over 130% of its peak. The second served **10% and 4%**, where P45's check demands 70%. No answer was wrong. | [As in L11](../decisions/overload.md#the-etcd-api-with-no-busy-loops), the driver lagged. Whether the nodes alone would have kept up was not shown. |

The run of N27 also had 1,037 findings of `balanced`, `floor`, `conditions`, `linearizable` and `snapshot`, and 4,933 of `durable`. As with N22, the judge takes an unanswered transaction for undone if nobody saw its receipt.
Receipts were made up for 22 such transactions, each whole and at one timestamp, and all the 1,037 then went. The disks were gone, so the real receipts could not be read.
`durable` prints only its first three findings, which were of keys that had not been read back. The replay beside the storm found nothing wrong.

`make test-known-bugs` showed all eight known issues. Only the two above were also played on real processes. Nothing later than 44f1a676 was checked, nor were a replica that halts (P55), the rest of P52, or the counts of P65 across restarts.

## The eleventh check

An eleventh reader ran the five lanes of `scripts/promises.sh` side by side at 9350dfc0, on 22 cores of a machine that other tests used too. The load average was 65 to 195.
Of the 32 runs, 31 passed and 1 failed. No lost write or wrong answer was found. Every run ended, and none was repeated.

| run | seed | operations | verdict |
| --- | --- | --- | --- |
| `every-fault` | 67532741 | 283,929 | passed |
| `every-fault-tls` | 75803097 | 270,378 | passed |
| `copies` | 428629902 | 183,570 | passed |
| `tangle` | 47584447 | 40,217 | passed |
| `mixed` | 418914918 | 25,737 + 18,430 | passed |
| `limited` | 141228182 | 22,969 + 14,323 | passed |
| `clocks` | 557829745 | 26,080 + 11,919 | passed |
| `recover` | 954263169 | 21,920 + 14,216 | passed |
| `power` | 40628654 | 21,039 + 17,297 | passed |
| `slow-syncs` | 295589467 | 6,325 + 9,387 | passed |
| `fsync` | 718377678 | 438 | passed |
| `corrupt` | 194378440 | 4,038 | passed |
| `disk-needed` | 939304653 | 278 | passed |
| `disk-all-full` | 436369736 | 780 | passed |
| `space` | 303484992 | 69,396 | passed |
| `kept` | 589320880 | 26,142 | passed |
| `unmended` | 565481384 | 51,983 | passed |
| `alone` | 612487279 | 9,584 | passed |
| `bank` | 660273553 | 22,818 | passed |
| `dated-ids` | 435531552 | 9,496 | passed |
| `dead-callers` | 985700850 | 1,747 | passed |
| `deposed` | 36092412 | 19,899 | passed |
| `elastic` | 469329101 | 217,137 | passed |
| `fold-one-down` | 229347040 | 53,253 | passed |
| `forgetful-reboot` | 320874699 | 21,653 | passed |
| `reboot-in-turn` | 826502477 | 40,856 | passed |
| `undecided` | 934430039 | 2,320 | passed |
| `wide` | 278694222 | 86,304 | **failed** `sufficient`: N4 |
| `access` | 456429589 | 35,059 | passed |
| `intruder` | 192904855 | 210,190 | passed |
| `forger` | 384118565 | 90,257 | passed |
| `swamped` | 935113347 | 228 | passed |

| | bug | cause |
| --- | --- | --- |
| N4 | `wide` had 36 current counts through the Go client and 37 through the etcd API, of the 50 that it demands (P35, X16). Every other check held. Of the 79 that failed, 77 ran out of time, one had no connection, and one was told to begin again. | Probably a want of processors, as before; that was not shown, and no count was traced. In the storm's four half minutes, 45 of 52, 24 of 37, 4 of 31 and 0 of 32 succeeded, and the median current get took 21, 30, 39 and 243 ms. The host took none of the processor time in the first, about 13% until 75 s, and over 40% from then on. |

No bug was new. Nothing later than 9350dfc0 was checked, nor were the scenarios that the script leaves out, or what the list marks "nothing yet". The README's known issues were left to their own tests.

## The twelfth check

Recovery in place had just gone, and salvage, restore, pins, the public API and coordinating nodes had come. A twelfth reader rewrote [the list](../reviews/promise-list.md), with P66 to P79, and gave the replay three things:

- Calls over HTTP and gRPC, and the status of request IDs. The calls of one ID take any way, the Go client included.
- `--pins`, for reads at a pin long after `history.keep`.
- `--strand`, in which the callers go on through a lost disk, a reboot, a salvage and a restore.

Each lane had four cores, often shared with another lane or with builds. The machine's load average was 22 to 96. No acknowledged write was lost, and no read was wrong. One wrong answer was found, N31.
`storms` ran at 65610a0e. `replays` and `salvages` ran on later work without the fixes below, and the other three lanes at 326fbe80, with all but the last.

Of the 46 runs, 39 passed.

| run | seed | operations | verdict |
| --- | --- | --- | --- |
| `every-fault` | 204168221 | 274,384 | passed |
| `every-fault-tls` | 918236467 | 240,012 | passed |
| `copies` | 621130749 | 186,652 | passed |
| `tangle` | 96847318 | 60,441 | passed |
| `mixed` | 803327948 | 36,237 + 20,065 | **failed** `replay-error`: N31 |
| `limited` | 929680371 | 21,620 + 14,742 | passed |
| `clocks` | 788119574 | 10,312 + 10,300 | passed |
| `large-values` | 443583639 | 16,275 + 14,080 | **failed** `replay-error`: N31 |
| `power` | 208396915 | 21,246 + 16,196 | passed |
| `slow-syncs` | 768667599 | 10,371 + 12,364 | passed |
| `fsync` | 344811 | 438 | passed |
| `corrupt` | 301361645 | 4,038 | passed |
| `disk-needed` | 554583295 | 278 | passed |
| `disk-all-full` | 11856335 | 780 | passed |
| `space` | 79765455 | 80,881 | passed |
| `kept` | 500483169 | 26,504 | passed |
| `unmended` | 954273807 | 120,642 | passed |
| `disputed` | 66120703 | 128 | passed |
| `alone` | 552597851 | 9,824 | passed |
| `bank` | 408891951 | 17,138 | passed |
| `dated-ids` | 646047129 | 7,282 | passed |
| `dead-coordinators` | 983672185 | 1,759 | passed |
| `deposed` | 312495100 | 18,925 | passed |
| `elastic` | 47190191 | 196,600 | passed |
| `fold-one-down` | 802764080 | 48,068 | passed |
| `forgetful-reboot` | 275559398 | 21,554 | passed |
| `reboot-in-turn` | 276049597 | 40,901 | passed |
| `undecided` | 81632997 | 2,287 | passed |
| `upgrade` | 360080722 | 106,631 | passed |
| `wide` | 557868819 | 39,676 | **failed** `sufficient`: N4 |
| `salvage` | 31188534 | 20,534 + 7,869 | **failed** `replay-error`: N31 |
| `stranded-1` | 622848155 | 19,966 + 12,278 | **failed** `replay-undecided`: N32 |
| `stranded-2` | 482500473 | 23,561 + 12,033 | **failed** `replay-undecided`: N32 |
| `salvage-reboot` | 616669914 | 28 | passed |
| `salvage-two-of-five` | 906100880 | 28 | passed |
| `salvage-two-of-three` | 960716472 | 28 | passed |
| `salvage-three-of-five` | 46388532 | 28 | passed |
| `salvage-old-disk` | 992242628 | 28 | passed |
| `salvage-old-disks` | 848398940 | 28 | passed |
| `salvage-clock` | 7314645 | 28 | passed |
| `salvage-twice` | 980618261 | 28 | passed |
| `pins` | 185053571 | 26,845 + 16,685 | passed |
| `access` | 234038724 | 25,258 | passed |
| `intruder` | 257199216 | 81,698 | **failed** `script`: N33 |
| `forger` | 91775331 | 45,667 | passed |
| `swamped` | 288279710 | 228 | passed |

| | failure | cause |
| --- | --- | --- |
| N31 | `mixed`, `large-values` and `salvage` failed `replay-error`, 43 times in all. | All 43 are [one bug](../bugs/bug-negative-birth.md): a node that had just started called named writes invalid, repeats too. With the fix, the seed of `mixed` passed, with 24,326 + 19,140 operations. |
| N32 | Both `stranded` runs failed `replay-undecided`, for ten writes. | The new callers were wrong. All ten had dates, and the guide says that a span refuses those even once its doubt is cleared. They now repeat without the date. The first seed then passed, with 16,824 + 5,885 operations. |
| N33 | In `intruder`, `wipe` waited a minute for the cluster to be whole, during "slow scans among large writes". The later attacks were not played. | It matches [the known issue `flood-of-large-writes`](../bugs/bug-flood-of-large-writes.md), as N26 did. Its cores were shared with the lane `disks`. The cluster served within 4 s of the flood's end. It was not repeated. |
| N4 | `wide` had 5 current counts through the Go client and 3 through the etcd API, of the 50 that it demands. Every other check held. | Its 27 nodes had four cores. It is no regression: side by side on four cores each, with that seed, 9dd52c34 had 5 and 5, and this code 4 and 5. It now has a lane of its own, so that it can be given more. |

Three trials also failed while this was built:

- Seed 597022075 expected `APPLIED` for a transaction that had run its other branch. It is `DECLINED`, as the Go client says. The API's guide now says so too.
- Seed 234933307, with `--strand`, left nine writes undecided. Salvage then marked an undecided transaction's ID as unknown for good, which f34ba8ed had just changed. Others had dates, as in N32.
- A first draft of the new step in `disputed` named no store.

Reading [the changed fault tests](../reviews/changed-fault-tests.md#the-stricter-count-disputes-remnants-and-sync-counters) found two more bugs: [an old log that was elected](../bugs/bug-removed-voter-elected-an-old-log.md), and [a replica that kept no copy](../bugs/bug-ruled-out-while-away.md).

`pins` had 213 reads at five old pins, but none of the past was granted. Its seed was played again to see why pins are refused. That passed too, with 350 such reads and one pin of the past. Two refusals were broken connections, and one said that too few nodes had answered.

Not checked under faults: limited certificates over HTTP, gRPC's and HTTP's status codes as against the reasons, settings, the audit trail, and the upgrade from 9dd52c34.

## The thirteenth check

This repeats the twelfth after the last fixes, at 4909247d, from a fresh clone. Its reader wrote none of the product.
Six lanes ran side by side, on five cores each. `wide` had twelve, while the last four lanes ended. The machine's load average was 40 to 77.

Of the 47 runs, 46 passed. No acknowledged write was lost, and no answer was wrong.

| run | seed | operations | verdict |
| --- | --- | --- | --- |
| `every-fault` | 227434077 | 289,369 | passed |
| `every-fault-tls` | 947539628 | 232,817 | passed |
| `copies` | 279959007 | 180,393 | passed |
| `tangle` | 821050283 | 67,000 | passed |
| `mixed` | 23098752 | 29,384 + 19,719 | passed |
| `limited` | 174992754 | 21,278 + 14,084 | passed |
| `clocks` | 317674159 | 21,752 + 11,856 | passed |
| `large-values` | 679208026 | 22,311 + 15,129 | passed |
| `power` | 854455386 | 24,848 + 17,264 | passed |
| `slow-syncs` | 455929916 | 11,206 + 10,762 | passed |
| `fsync` | 805711328 | 441 | passed |
| `corrupt` | 211511585 | 4,038 | passed |
| `disk-needed` | 84206450 | 278 | passed |
| `disk-all-full` | 4676884 | 780 | passed |
| `space` | 53413693 | 91,160 | passed |
| `kept` | 523818719 | 18,869 | passed |
| `unmended` | 706695131 | 142,379 | passed |
| `disputed` | 386279938 | 128 | passed |
| `alone` | 41366566 | 9,300 | passed |
| `bank` | 180693270 | 24,401 | passed |
| `dated-ids` | 581103490 | 6,747 | passed |
| `dead-coordinators` | 533153636 | 1,735 | passed |
| `deposed` | 199926551 | 15,660 | passed |
| `elastic` | 132814304 | 187,374 | passed |
| `fold-one-down` | 546394333 | 53,078 | passed |
| `forgetful-reboot` | 763897215 | 21,051 | passed |
| `reboot-in-turn` | 534015667 | 60,004 | passed |
| `undecided` | 277436082 | 2,317 | passed |
| `upgrade` | 489335679 | 114,674 | passed |
| `salvage` | 48674303 | 20,426 + 8,288 | passed |
| `stranded-1` | 519864806 | 19,368 + 5,702 | passed |
| `stranded-2` | 495763729 | 21,684 + 5,641 | passed |
| `salvage-reboot` | 487400062 | 28 | passed |
| `salvage-two-of-five` | 887948406 | 28 | passed |
| `salvage-two-of-three` | 965379031 | 28 | passed |
| `salvage-three-of-five` | 941528135 | 28 | passed |
| `salvage-old-disk` | 847110431 | 28 | passed |
| `salvage-old-disks` | 620290345 | 28 | passed |
| `salvage-clock` | 671611579 | 28 | passed |
| `salvage-twice` | 42760229 | 28 | passed |
| `pins` | 844815832 | 28,936 + 20,978 | passed |
| `access` | 328197754 | 51,809 | passed |
| `intruder` | 290363300 | 177,881 | passed |
| `forger` | 420569900 | 82,351 | passed |
| `swamped` | 83905961 | 228 | passed |
| `spilled-ids` | 395525255 | 41,903 | passed |
| `wide` | 14108358 | 117,782 | **failed** `script`: N34 |

**N34, [since fixed](../bugs/n34-hellos-across-a-cut.md).** In `wide`, the driver's proxies failed 5,190 times to take a connection. Every other check held, `sufficient` included, and the cluster served 2 s after the last fault.

The seed was played again to count the driver's open files every 2 s, beside 9dd52c34, on twelve cores each. It cuts 10 nodes off from the other 17 for 9 s.

| | before the cut | during it | after it | verdict |
| --- | --- | --- | --- | --- |
| 4909247d | 3,790 | 4,091; 8,108; 13,231; 18,062; 20,002 | 3,808 | failed alike, 4,548 times |
| 9dd52c34 | 3,659 | 4,672; 8,797; 14,264; 19,280 | 5,420 | none: it was stopped for want of time |

So the driver reaches its limit of 20,000 files during that cut, and at no other time. Both builds add about 2,500 a second, so it is no regression.
The likely cause is that a proxy keeps both sockets of each attempt across a cut until it heals, even if the node has hung up. That would be under four attempts a second, each way, for each of 170 pairs.
The nodes' own files were not counted, so that is inferred. It resembles [what was left of an earlier bug](../bugs/bug-storm-of-hellos.md). Neither the test nor its limit was changed, and no expected-failure test shows it yet.

The list of promises lacked five of the README's known issues, and P77's exception for clusters that were once recovered in place. It has them now.
Not checked: the scenarios that the script leaves out, what the list marks "nothing yet", and what the twelfth check names as not checked under faults.

## The fourteenth check

This follows frames, the engine without a log for plain writes, batched transactions, five replicas and backups. Its reader wrote none of them.
Two to four runs shared each four cores, and the machine's load average was 60 to 175. The lanes `scenarios` and `callers` took thirteen minutes so, and `callers` has since lost four runs to `loads`.

The list had no check from outside for P120 and P121, and one scenario for backups. So every replay now posts statements, `--backup` carries a replay's record across a backup and a restore,
and `--replicas 5` gives any script five replicas. The lanes `fives`, `backups` and `loads` are new.

Of the 90 runs, 76 passed. None showed a wrong answer, or a lost write that no salvage had announced. The runs of N36 and N37 say nothing either way.
A commit with * was played a few commits apart from it, with the same harness. "Interim" had only the first half of the change for N39.

| commit | run | seed | operations | verdict |
| --- | --- | --- | --- | --- |
| 57ec2578 | `mixed` | 380553796 | 18,484 + 30,373 | **failed**: N35 |
| 57ec2578 | `every-fault` | 124568068 | 173,176 | passed |
| 57ec2578 | `limited` | 814472983 | 14,156 + 27,149 | **failed**: N35 |
| 57ec2578 | `every-fault-tls` | 296969756 | 180,811 | passed |
| 57ec2578 | `copies` | 795790020 | 68,489 | passed |
| 57ec2578 | `tangle` | 752106131 | 30,380 | passed |
| a450d2e8* | `five-mixed` | 945037354 | 13,828 + 13,909 | passed |
| a450d2e8* | `restored` | 124061651 | 7,113 + 17,477 | passed |
| a450d2e8* | `five` | 174499351 | 44,940 | passed |
| a450d2e8* | `five-ledger` | 273259344 | 55 | passed |
| a450d2e8* | `backup` | 246608377 | 37 | passed |
| a450d2e8* | `policies` | 980224971 | 30,543 | passed |
| a450d2e8* | `restored-odd` | 678002257 | 7,618 + 16,966 | passed |
| a450d2e8* | `restored-five` | 200693504 |  | **failed**: N36 |
| a450d2e8* | `five-power` | 677263670 | 16,098 + 6,787 | **failed**: N37 |
| 4d4009e8 | `salvage` | 300366660 | 6,888 + 21,574 | passed |
| 4d4009e8 | `power` | 398628586 | 16,805 + 24,175 | passed |
| 4d4009e8 | `mixed` | 374978107 | 17,085 + 27,233 | passed |
| 4d4009e8 | `stranded-1` | 977286175 | 11,902 + 18,907 | **failed**: N38 |
| 4d4009e8 | `slow-syncs` | 355162850 | 9,974 + 10,188 | passed |
| 4d4009e8 | `fsync` | 30870209 | 440 | passed |
| 4d4009e8 | `limited` | 725680132 | 13,640 + 20,137 | passed |
| 4d4009e8 | `stranded-2` | 578462184 | 5,648 + 20,319 | passed |
| 4d4009e8 | `salvage-reboot` | 407689042 | 28 | passed |
| 4d4009e8 | `corrupt` | 998325652 | 4,038 | passed |
| 4d4009e8 | `disk-needed` | 886785835 | 278 | passed |
| 4d4009e8 | `salvage-two-of-five` | 729755966 | 28 | passed |
| 4d4009e8 | `salvage-two-of-three` | 672797643 | 28 | passed |
| 4d4009e8 | `disk-all-full` | 202358208 | 780 | passed |
| 4d4009e8 | `salvage-three-of-five` | 64559217 | 28 | **failed**: N39 |
| 4d4009e8 | `salvage-old-disk` | 326460444 | 28 | passed |
| 4d4009e8 | `clocks` | 350264615 | 12,398 + 17,243 | passed |
| 4d4009e8 | `salvage-old-disks` | 698742824 | 28 | passed |
| 4d4009e8 | `space` | 308219141 | 69,425 | passed |
| 4d4009e8 | `salvage-clock` | 416818202 | 28 | passed |
| 4d4009e8 | `salvage-twice` | 223323307 | 46 | **failed**: N39 |
| 4d4009e8 | `kept` | 699762542 | 25,948 | passed |
| 4d4009e8 | `large-values` | 886577864 | 14,585 + 21,547 | passed |
| 4d4009e8 | `unmended` | 863658371 | 101,980 | passed |
| 4d4009e8 | `disputed` | 360420016 | 128 | passed |
| 2a64656e | `alone` | 159281291 | 10,386 | passed |
| 2a64656e | `bank` | 90226024 | 19,206 | passed |
| 2a64656e | `dated-ids` | 194131975 | 6,110 | passed |
| 2a64656e | `dead-coordinators` | 423298957 | 2,181 | passed |
| 2a64656e | `deposed` | 185660014 | 17,379 | passed |
| 2a64656e | `elastic` | 246221519 | 222,235 | passed |
| 2a64656e | `fold-one-down` | 447609136 | 33,613 | passed |
| 2a64656e | `forgetful-reboot` | 174025772 | 18,851 | passed |
| 2a64656e | `reboot-in-turn` | 598608626 | 41,840 | passed |
| 2a64656e | `undecided` | 206925444 | 832 | passed |
| 2a64656e | `upgrade` | 570221111 | 79,234 | passed |
| 2a64656e | `pins` | 617225794 | 21,004 + 42,199 | passed |
| 2a64656e | `access` | 977794606 | 25,539 | passed |
| 2a64656e | `intruder` | 945612525 | 169,356 | **failed**: N41 |
| 2a64656e | `forger` | 876549278 | 59,271 | passed |
| 2a64656e | `swamped` | 942925478 | 228 | passed |
| 2a64656e | `spilled-ids` | 121869528 | 24,091 | passed |
| 2a64656e | `held-scan` | 683463505 | 101 | passed |
| 2a64656e | `bank-load` | 650125524 | 37 | passed |
| interim | `salvage-three-of-five` | 64559217 | 28 | **failed**: N39 |
| interim | `salvage-twice` | 364151652 | 28 | passed |
| interim | `five-power` | 677263670 | 10,113 + 12,822 | passed |
| interim | `salvage-two-of-five` | 373692539 | 28 | passed |
| interim | `restored-five` | 200693504 | 5,582 + 17,620 | passed |
| interim | `salvage-two-of-three` | 963680569 | 28 | passed |
| interim | `salvage-old-disk` | 626447653 | 28 | **failed**: N39 |
| interim | `salvage-old-disks` | 417397039 | 28 | passed |
| interim | `salvage-reboot` | 828608817 | 28 | passed |
| interim | `salvage-clock` | 163894854 | 28 | passed |
| 27deaac6* | `salvage-three-of-five` | 64559217 | 28 | passed |
| 27deaac6* | `salvage-twice` | 223323307 | 28 | **failed**: N40 |
| 27deaac6* | `salvage-two-of-five` | 738569329 | 28 | passed |
| 27deaac6* | `salvage-two-of-three` | 219323271 | 28 | passed |
| 27deaac6* | `salvage-old-disk` | 550196804 | 28 | passed |
| 27deaac6* | `salvage-old-disks` | 359034132 | 28 | passed |
| 27deaac6* | `salvage-reboot` | 393149023 | 28 | passed |
| 27deaac6* | `salvage-clock` | 987199288 | 28 | passed |
| 27deaac6* | `backup` | 983675805 | 37 | passed |
| 27deaac6* | `wide` | 878089635 | 40,165 | **failed**: N42 |
| 27deaac6* | `mixed` | 380553796 | 17,230 + 29,651 | passed |
| 27deaac6 | `overload` | 116437335 | 28 | **failed**: N43 |
| 27deaac6 | `overload-etcd-crowd` | 462056641 | 28 | passed |
| 27deaac6 | `overload-large` | 446171135 | 28 | passed |
| 27deaac6 | `swamped` | 763735476 | 228 | passed |
| 27deaac6 | `spilled-ids` | 10034003 | 27,327 | passed |
| 27deaac6 | `held-scan` | 488170259 | 97 | passed |
| 27deaac6 | `bank-load` | 157908226 | 37 | passed |
| e6d79a5e* | `limited` | 814472983 | 13,627 + 20,624 | passed |
| e6d79a5e* | `every-fault` | 415451578 | 161,470 | passed |
| e6d79a5e* | `wide` | 878089635 | 67,783 | **failed**: N42 |

A third replay on the first commit was stopped once N35 was understood.

| | failure | cause |
| --- | --- | --- |
| N35 | Two replays failed `replay-write`, `replay-read` and `replay-timestamps`. | The judge was wrong. A batch lets a debit spend a credit of its own timestamp. It [now seeks an order](../reviews/changed-fault-tests.md#the-replay-for-batches), and both seeds then passed. |
| N36 | The driver panicked. | The new replay built a skewed program into a folder that it had not made. With that fixed, the seed passed. |
| N37 | A node could not open its folder after a power cut, so nothing was read back, and most checks failed. | The kernel's log shows no unmount, so the file system that had been shut down was mounted again. What held it is not known. The driver now waits for that, and the seed passed. The failures of other checks were not traced. |
| N38 | One named span delete got "outcome unknown" for 70 s after the doubt was cleared. | Its ID is in both survivors' logs, and it was sent after the third had died. A salvage [masks such a record on purpose](../decisions/salvage.md), which the guide did not say, and now does. The test is unchanged, so it can fail so again. |
| N39 | Repeats of transfers got "outcome unknown" after a salvage. | That is right, as each had a later receipt in a doubtful span. The test looked only at the first, and at accounts. [It was replaced](../reviews/changed-fault-tests.md#repeats-after-a-salvage-and-power-cuts). |
| N40 | So did 42 repeats after the second salvage of `salvage-twice`. | Two doubtful spans had merged, and taken the earlier `until`. The 13 that were read all fit that. It errs on the safe side, and the guide now says it. **Open:** the test is unchanged. Refusing such merges would satisfy it. |
| N41 | In `intruder`, four transactions waited over 20 s during "slow scans among large writes". | It matches the known issue `flood-of-large-writes`, as N26 and N33 did. |
| N42 | `wide` had 6 current counts, and then 13, of the 100 that it demands. Every other check held. | Starved cores, and **a regression**. [One cause is fixed](../bugs/bug-transactions-spoiled-wide-scans.md), and the rest is **open**. |
| N43 | In `overload` the driver could not offer 308,000 operations a second. | Its three cores were shared with other runs. The nodes served 100% of their peak, and nothing was wrong. It was not repeated. |

Not checked: `costly`, the other `overload` and `threads` scenarios, `wide` on idle cores, pruning, S3, and import and export under faults. No run can say whether a read met a late follower or a gathered mark.

## The fifteenth check

This repeats the lanes of the fourteenth at 32268bc5, with new seeds and three to six cores each. Of the 60 runs, 58 passed. None showed a wrong answer, or a lost write that no salvage had announced.
Two small changes to the product came later: the fix of wide scans, and that of N40.

| run | seed | operations | verdict |
| --- | --- | --- | --- |
| `restored` | 395807103 | 37,286 + 9,038 | passed |
| `backup` | 393823580 | 37 | passed |
| `restored-odd` | 258630454 | 29,897 + 8,301 | passed |
| `restored-five` | 646570702 | 21,725 + 5,733 | passed |
| `pins` | 769247135 | 48,518 + 20,600 | passed |
| `access` | 167860154 | 45,804 | passed |
| `intruder` | 814669477 | 217,543 | **failed**: N44 |
| `forger` | 705940688 | 96,941 | passed |
| `power` | 651170298 | 39,260 + 17,783 | passed |
| `slow-syncs` | 914923152 | 12,510 + 10,428 | passed |
| `fsync` | 659966654 | 441 | passed |
| `corrupt` | 683874322 | 4,038 | passed |
| `disk-needed` | 230789157 | 278 | passed |
| `disk-all-full` | 406982845 | 780 | passed |
| `space` | 891826101 | 80,791 | passed |
| `kept` | 459844329 | 19,084 | passed |
| `unmended` | 585379050 | 132,124 | passed |
| `disputed` | 519933528 | 128 | passed |
| `five-mixed` | 880584266 | 27,128 + 16,397 | passed |
| `five` | 264525489 | 43,203 | passed |
| `five-ledger` | 385362696 | 55 | passed |
| `policies` | 370567235 | 62,373 | passed |
| `five-power` | 788501327 | 14,158 + 9,710 | passed |
| `overload` | 189842293 | 28 | passed |
| `overload-etcd-crowd` | 381176502 | 28 | passed |
| `overload-large` | 733367833 | 28 | passed |
| `swamped` | 277407546 | 228 | passed |
| `spilled-ids` | 930079979 | 43,021 | passed |
| `held-scan` | 519819273 | 95 | passed |
| `bank-load` | 539631300 | 37 | passed |
| `mixed` | 853042278 | 37,456 + 18,804 | passed |
| `limited` | 573745318 | 29,821 + 14,271 | passed |
| `clocks` | 364103588 | 27,488 + 12,836 | passed |
| `large-values` | 951945065 | 26,699 + 15,059 | passed |
| `salvage` | 307784982 | 27,675 + 7,931 | passed |
| `stranded-1` | 966338494 | 33,518 + 6,713 | passed |
| `stranded-2` | 239828094 | 29,966 + 6,241 | passed |
| `salvage-reboot` | 853505635 | 28 | passed |
| `salvage-two-of-five` | 749751908 | 28 | passed |
| `salvage-two-of-three` | 371138858 | 28 | passed |
| `salvage-three-of-five` | 464330928 | 28 | passed |
| `salvage-old-disk` | 263156798 | 28 | passed |
| `salvage-old-disks` | 641334531 | 28 | passed |
| `salvage-clock` | 49675713 | 28 | passed |
| `salvage-twice` | 149037530 | 28 | **failed**: N40 |
| `alone` | 271126269 | 9,882 | passed |
| `bank` | 635863179 | 30,627 | passed |
| `dated-ids` | 823708883 | 6,540 | passed |
| `dead-coordinators` | 336127683 | 2,199 | passed |
| `deposed` | 76805721 | 14,677 | passed |
| `elastic` | 135281419 | 204,599 | passed |
| `fold-one-down` | 300447259 | 45,761 | passed |
| `forgetful-reboot` | 257633359 | 21,109 | passed |
| `reboot-in-turn` | 375055769 | 49,356 | passed |
| `undecided` | 967832771 | 2,326 | passed |
| `upgrade` | 189513170 | 104,513 | passed |
| `every-fault` | 842891983 | 201,305 | passed |
| `every-fault-tls` | 842545654 | 204,486 | passed |
| `copies` | 242305540 | 153,265 | passed |
| `tangle` | 422314045 | 52,440 | passed |

| | failure | cause |
| --- | --- | --- |
| N40 | `salvage-twice` again refused repeats that it could have answered. | Ranges that are doubtful from different times no longer merge by themselves. This seed and the earlier one then passed, once each, with the scenario unchanged. |
| N44 | In `intruder`, three puts of other callers got a retryable `ResourceExhausted` during "transactions that read the past". | Not traced. The node's pool of large requests and responses was full. No answer was wrong. **Open.** |

## The sixteenth check

This follows the feed, etcd's watches, reverse scans, round timestamps, resting peers and relays that seal. All eleven lanes were played, with new seeds. Of the 64 runs, 60 passed.
None showed a wrong answer, or a lost write that no salvage had announced. A lane had three or four cores, at times shared with another or with a compiler, and `wide` had seven.

The list gained P144, P153 and P170 to P174, which only tests check. Only `wide` checks from outside a scan that a relay seals, and at most 23 of those ended.

| commit | run | seed | operations | verdict |
| --- | --- | --- | --- | --- |
| 12024f6b | `every-fault` | 959511418 | 246,553 | passed |
| 12024f6b | `every-fault-tls` | 338142654 | 230,748 | passed |
| 12024f6b | `copies` | 28996370 | 167,674 | passed |
| 12024f6b | `tangle` | 456492608 | 64,689 | passed |
| 12024f6b | `mixed` | 690022855 | 19,928 + 40,024 | passed |
| 12024f6b | `limited` | 892593359 | 13,933 + 25,291 | passed |
| 12024f6b | `clocks` | 967322736 | 13,503 + 31,120 | passed |
| 12024f6b | `large-values` | 722853407 | 15,012 + 24,719 | passed |
| c25b5e80 | `pins` | 69609627 | 20,600 + 46,561 | passed |
| c25b5e80 | `access` | 513642878 | 39,400 | passed |
| c25b5e80 | `intruder` | 465218663 | 226,009 | **failed**: N44 |
| c25b5e80 | `forger` | 51621745 | 82,020 | passed |
| c25b5e80 | `alone` | 561854565 | 9,512 | passed |
| c25b5e80 | `bank` | 59206400 | 28,415 | passed |
| c25b5e80 | `dated-ids` | 686086210 | 7,958 | passed |
| c25b5e80 | `dead-coordinators` | 434773922 | 2,184 | passed |
| c25b5e80 | `deposed` | 413780881 | 19,446 | passed |
| c25b5e80 | `elastic` | 874058311 | 177,360 | passed |
| c25b5e80 | `fold-one-down` | 495338778 | 44,627 | passed |
| c25b5e80 | `forgetful-reboot` | 472882756 | 20,423 | passed |
| c25b5e80 | `reboot-in-turn` | 6918541 | 37,318 | passed |
| c25b5e80 | `undecided` | 182025313 | 1,912 | passed |
| c25b5e80 | `upgrade` | 118875508 | 101,413 | passed |
| 17371980 | `five-mixed` | 564133946 | 14,825 + 27,369 | passed |
| 17371980 | `five` | 62423015 | 42,637 | passed |
| 17371980 | `five-ledger` | 455560367 | 55 | passed |
| 17371980 | `policies` | 631631111 | 60,174 | passed |
| 17371980 | `five-power` | 942958723 | 10,013 + 15,092 | passed |
| c25b5e80 | `restored` | 785259959 | 7,754 + 28,237 | passed |
| c25b5e80 | `backup` | 134332771 | 37 | passed |
| c25b5e80 | `restored-odd` | 411181405 | 7,446 + 28,841 | passed |
| c25b5e80 | `restored-five` | 304880764 | 5,332 + 20,309 | passed |
| 17371980 | `salvage` | 625478212 | 7,927 + 25,203 | passed |
| 17371980 | `stranded-1` | 430857226 | 11,228 + 28,344 | **failed**: N38 |
| 17371980 | `stranded-2` | 99712335 | 6,370 + 16,225 | passed |
| 17371980 | `salvage-reboot` | 944402766 | 28 | passed |
| 17371980 | `salvage-two-of-five` | 376949844 | 28 | passed |
| 17371980 | `salvage-two-of-three` | 676138152 | 28 | passed |
| 17371980 | `salvage-three-of-five` | 519763882 | 28 | passed |
| 17371980 | `salvage-old-disk` | 679366198 | 28 | passed |
| 17371980 | `salvage-old-disks` | 436285204 | 28 | passed |
| 17371980 | `salvage-clock` | 791696216 | 28 | passed |
| 17371980 | `salvage-twice` | 698288144 | 28 | passed |
| c25b5e80 | `power` | 761150498 | 17,319 + 32,238 | passed |
| c25b5e80 | `slow-syncs` | 889873056 | 10,665 + 12,228 | passed |
| c25b5e80 | `fsync` | 784921115 | 441 | passed |
| c25b5e80 | `corrupt` | 186429255 | 4,038 | passed |
| c25b5e80 | `disk-needed` | 776898017 | 278 | passed |
| c25b5e80 | `disk-all-full` | 929911827 | 780 | passed |
| c25b5e80 | `space` | 236777049 | 75,067 | passed |
| c25b5e80 | `kept` | 550502759 | 26,292 | passed |
| c25b5e80 | `unmended` | 824593094 | 82,871 | passed |
| c25b5e80 | `disputed` | 639045457 | 128 | passed |
| f0179d30 | `overload` | 580279463 | 28 | **failed**: N43 |
| f0179d30 | `overload-etcd-crowd` | 194904349 | 28 | passed |
| f0179d30 | `overload-large` | 258869633 | 28 | passed |
| f0179d30 | `swamped` | 943302904 | 228 | passed |
| f0179d30 | `spilled-ids` | 235705800 | 43,114 | passed |
| f0179d30 | `held-scan` | 804226949 | 98 | passed |
| f0179d30 | `bank-load` | 506820483 | 37 | passed |
| f0179d30 | `feed` | 921733040 | 37 | passed |
| f0179d30 | `feed-copy` | 935746555 | 81,829 | passed |
| f0179d30 | `etcd-watch` | 80698373 | 72,508 | passed |
| d827bf1f | `wide` | 473079154 | 117,393 | **failed**: N42 |

| | failure | cause |
| --- | --- | --- |
| N38 | The second piece of a named span delete got "outcome unknown" after a salvage, for good. | It was sent 1.3 s before the cut, and its ID is in all three old logs. That fits the record that a salvage masks on purpose, as the guide says. The test is unchanged, so it can fail so again. |
| N42 | `wide` had 12 and 11 current counts, of the 50 that it demands through each API. Every other check held. | The other 105 ran out of their 4 s. Nearly all that ended took 1 to 4 s, with 27 nodes on seven cores. **Open**, as `starved-wide-scans`. This run does not show how many failed for fences that ran out. |
| N43 | In `overload` the driver could not offer three times the peak. The nodes served 94% of it. | The peak has risen, and four cores no longer do for the driver. See below. |
| N44 | In `intruder`, two small puts got `ResourceExhausted`. | [Traced and fixed](../bugs/bug-small-write-refused-for-spare-room.md). The same seed then passed in its one run, with the scenario unchanged. |

Neither run of `intruder`, on four cores, failed at "slow scans among large writes". On three that is [still open](../bugs/bug-flood-of-large-writes.md#slow-scans-among-large-writes-traced).

These runs of `overload` traced N43. Each was made once, with the same seed. The driver's lag must stay under 250 ms.

| nodes | driver | cores | ops/s offered | its lag's p99, ms | verdict |
| --- | --- | --- | --- | --- | --- |
| ebed4e26 | ebed4e26 | 4 | 197,000 | 109 | passed |
| 12024f6b | 12024f6b | 4 | 244,000 | 909 | **failed** |
| f0179d30 | ebed4e26 | 4 | 239,000 | 837 | **failed** |
| f0179d30 | f0179d30 | 4 | 217,000 | 708 | **failed** |
| f0179d30 | f0179d30 | 8 | 291,000 | 26 | passed |

## The sixteenth check, repeated

All lanes ran again at d4b2fe46 with new seeds, and 61 of 64 runs passed. None showed a wrong value, or a lost write that no salvage had announced.

| run | seed | what failed |
| --- | --- | --- |
| `intruder`, on 4 cores | 868891013 | After "slow scans among large writes", 4 ranges were still unavailable a minute later, one frozen for a merge. That was `flood-of-large-writes`: [the flood was still on](../bugs/bug-flood-of-large-writes.md#it-did-not-outlast-the-flood). |
| `salvage-twice`, on 3 cores | 577099460 | After the second salvage, the check rejected the answers to 57 repeats. Those that it printed were "outcome unknown" where it demands the first answer. It was N40, whose fix had spared merges by hand. [Traced and fixed](../bugs/bug-doubt-spread.md), as is N38. |
| `wide`, on 32 idle cores | 505945663 | Only `sufficient`: 42 and 47 counts ended, of the 50 demanded. So idle cores do not cure `starved-wide-scans`. |

## The seventeenth check

This follows the coordinator's speed work, corked connections, spare tables and the new manual. All lanes ran once, from a fresh clone of 2fab61a8 and with new seeds, and 63 of 64 runs passed.
None showed a wrong answer, or a lost write that no salvage had announced. The lanes shared one disk, and had three cores each, but `callers` had four and `loads` seven. `wide` then had all 32, and 79 and 69 of its counts ended, of 107 and 100.

Reading the changes beforehand found one wrong answer, which was fixed before the runs: [a relay's round](../decisions/crowded-ranges.md) took callers after its read, if its span had merged into one range.

| run | seed | operations | verdict |
| --- | --- | --- | --- |
| `every-fault` | 750173446 | 209,909 | passed |
| `every-fault-tls` | 228183988 | 189,411 | passed |
| `copies` | 855145643 | 130,802 | passed |
| `tangle` | 960627400 | 51,030 | passed |
| `mixed` | 370769994 | 18,870 + 41,079 | passed |
| `limited` | 59645719 | 15,505 + 26,425 | passed |
| `clocks` | 337642845 | 12,686 + 33,525 | passed |
| `large-values` | 72264439 | 15,521 + 26,320 | passed |
| `power` | 602092082 | 18,271 + 42,797 | passed |
| `slow-syncs` | 357576159 | 11,300 + 13,668 | passed |
| `fsync` | 330509127 | 441 | passed |
| `corrupt` | 488123671 | 4,038 | passed |
| `disk-needed` | 430690200 | 278 | passed |
| `disk-all-full` | 835746627 | 780 | passed |
| `space` | 934430852 | 126,538 | passed |
| `kept` | 676259774 | 21,537 | passed |
| `unmended` | 735149897 | 129,641 | passed |
| `disputed` | 646302360 | 128 | passed |
| `alone` | 576874564 | 9,132 | passed |
| `bank` | 540809538 | 30,771 | passed |
| `dated-ids` | 994221807 | 8,222 | passed |
| `dead-coordinators` | 74389046 | 2,140 | passed |
| `deposed` | 26892192 | 18,915 | passed |
| `elastic` | 316500640 | 200,806 | passed |
| `fold-one-down` | 826891667 | 48,168 | passed |
| `forgetful-reboot` | 931237700 | 20,979 | passed |
| `reboot-in-turn` | 580201871 | 38,286 | passed |
| `undecided` | 332338778 | 2,213 | passed |
| `upgrade` | 169579603 | 101,547 | passed |
| `salvage` | 52297553 | 8,049 + 34,041 | passed |
| `stranded-1` | 777807763 | 8,147 + 28,687 | passed |
| `stranded-2` | 980172213 | 5,074 + 22,376 | passed |
| `salvage-reboot` | 28374940 | 28 | passed |
| `salvage-two-of-five` | 68280540 | 28 | passed |
| `salvage-two-of-three` | 454779845 | 28 | passed |
| `salvage-three-of-five` | 607205159 | 28 | passed |
| `salvage-old-disk` | 446374720 | 28 | passed |
| `salvage-old-disks` | 227622632 | 28 | passed |
| `salvage-clock` | 943143141 | 28 | passed |
| `salvage-twice` | 485394242 | 28 | passed |
| `pins` | 903782093 | 20,127 + 41,853 | passed |
| `access` | 454726011 | 37,333 | passed |
| `intruder` | 864266432 | 190,909 | passed |
| `forger` | 331301376 | 93,283 | passed |
| `overload` | 202821544 | 28 | **failed**: N45 |
| `overload-etcd-crowd` | 78769022 | 28 | passed |
| `overload-large` | 442505288 | 28 | passed |
| `swamped` | 708937219 | 228 | passed |
| `spilled-ids` | 487589356 | 48,512 | passed |
| `held-scan` | 917613524 | 99 | passed |
| `bank-load` | 248278327 | 37 | passed |
| `five-mixed` | 647117745 | 17,518 + 32,687 | passed |
| `five` | 885417452 | 44,331 | passed |
| `five-ledger` | 152284881 | 55 | passed |
| `policies` | 159737353 | 49,189 | passed |
| `five-power` | 900045597 | 10,378 + 16,145 | passed |
| `restored` | 413351761 | 9,102 + 41,935 | passed |
| `backup` | 444808896 | 37 | passed |
| `restored-odd` | 119433621 | 7,360 + 23,428 | passed |
| `restored-five` | 811518078 | 6,236 + 20,902 | passed |
| `feed` | 411464256 | 37 | passed |
| `feed-copy` | 689989238 | 103,864 | passed |
| `etcd-watch` | 166017951 | 110,087 | passed |
| `wide` | 6327902 | 193,202 | passed |

| | failure | cause |
| --- | --- | --- |
| N45 | At three times the peak, `overload` served 105% of the peak, but only 55% of its writes, where it demands 70%. | Reads took the writes' share. Why was not traced. **Open.** |

I first blamed the nodes' one core, which also took all of the disk's interrupts. These runs of the same seed, made once each to compare the builds, show that neither that nor the new code is needed.
They are too few to say whether the new code is worse, though its shares are lower here and in [earlier runs](../decisions/fewer-writes.md).

| commit | cores | share of the peak; of its writes | the driver's lag, p99 ms | verdict |
| --- | --- | --- | --- | --- |
| 317f6aee | 5 | 132%; 94% | 141 | passed |
| 2fab61a8 | 5 | 105%; 88% | 807 | **failed**, for the lag |
| 317f6aee | 8 | 130%; 69% | 37 | **failed** |
| 2fab61a8 | 8 | 117%; 61% | 124 | **failed** |
| 317f6aee | 8 | 133%; 73% | 57 | passed |
| 2fab61a8 | 8 | 135%; 78% | 34 | passed |

These runs are in no lane:

| run | verdict |
| --- | --- |
| `bench/transfers.sh` with 16,384 callers, and its coordinator killed; then the same with it paused | No answer was wrong, and no request failed. The longest took 0.9 and 1.6 s. |
| `threads-transactions`, seed 559129929, on three cores | **Failed** nine demands of `sufficient`, with 8,218 operations. Every other check held. That fits U12, by which it needs more cores than I gave it. |

No lane was made to write tables of over a megabyte while the power is cut, so this check says little about [spare tables](../decisions/reusing-tables.md) in a power cut.

That seed of `overload` was later played twice more on each build, on eight cores each with no other lane running. 317f6aee served 83 and 100% of its peak's writes, and the final code 109 and 103%.

## The eighteenth check

This follows the fixes since ef3e152a. All lanes ran once, from a fresh clone of adc6c222 and with new seeds, and 59 of 64 runs passed. All but `wide` ran at once, beside other tests, at a load of up to 140 on 32 cores.

| run | seed | operations | verdict |
| --- | --- | --- | --- |
| `alone` | 469690361 | 10,757 | passed |
| `feed` | 217763161 | 37 | passed |
| `overload` | 70997812 | 28 | **failed** |
| `bank` | 834993257 | 16,407 | passed |
| `five-mixed` | 582975685 | 19,536 + 15,455 | passed |
| `feed-copy` | 104066442 | 79,453 | passed |
| `restored` | 757529087 | 23,038 + 8,144 | passed |
| `salvage` | 402439106 | 25,601 + 8,693 | passed |
| `dated-ids` | 809951656 | 8,055 | passed |
| `five` | 118336756 | 74,927 | passed |
| `every-fault` | 20355321 | 217,509 | passed |
| `dead-coordinators` | 316346500 | 2,194 | passed |
| `mixed` | 90626097 | 34,365 + 19,451 | passed |
| `pins` | 597176186 | 33,942 + 20,578 | passed |
| `five-ledger` | 694732810 | 55 | passed |
| `deposed` | 683711107 | 17,275 | passed |
| `stranded-1` | 717752056 | 22,288 + 5,356 | passed |
| `etcd-watch` | 733468353 | 130,440 | passed |
| `access` | 355120724 | 37,360 | passed |
| `policies` | 459072912 | 76,603 | passed |
| `power` | 687997834 | 4,980 + 12,673 | **failed** |
| `backup` | 837418296 | 37 | passed |
| `limited` | 999657976 | 33,064 + 14,811 | passed |
| `stranded-2` | 143641640 | 21,246 + 6,072 | passed |
| `salvage-reboot` | 410139577 | 28 | passed |
| `every-fault-tls` | 386011637 | 264,371 | passed |
| `elastic` | 793420943 | 274,743 | passed |
| `salvage-two-of-five` | 292160606 | 28 | passed |
| `salvage-two-of-three` | 244665719 | 28 | passed |
| `salvage-three-of-five` | 646828429 | 28 | passed |
| `fold-one-down` | 135052962 | 44,065 | passed |
| `restored-odd` | 34906867 | 27,296 + 8,123 | passed |
| `salvage-old-disk` | 440984979 | 28 | passed |
| `overload-etcd-crowd` | 901146023 | 28 | passed |
| `slow-syncs` | 638812764 | 12,677 + 10,066 | passed |
| `clocks` | 978239599 | 24,064 + 12,184 | passed |
| `intruder` | 267486300 | 196,769 | passed |
| `forgetful-reboot` | 32679525 | 20,441 | passed |
| `salvage-old-disks` | 737044456 | 28 | passed |
| `fsync` | 818424230 | 438 | passed |
| `overload-large` | 34459371 | 28 | **failed** |
| `salvage-clock` | 935167947 | 28 | passed |
| `reboot-in-turn` | 585889091 | 59,782 | passed |
| `copies` | 738586585 | 157,687 | passed |
| `swamped` | 712671826 | 228 | passed |
| `forger` | 215181739 | 76,193 | passed |
| `corrupt` | 770512255 | 4,038 | passed |
| `undecided` | 854160650 | 2,238 | passed |
| `salvage-twice` | 73727860 | 28 | passed |
| `restored-five` | 812028598 | 19,491 + 5,466 | passed |
| `large-values` | 119375969 | 30,304 + 15,462 | passed |
| `spilled-ids` | 97226316 | 44,379 | passed |
| `tangle` | 311273616 | 64,817 | passed |
| `upgrade` | 900731517 | 114,587 | passed |
| `held-scan` | 306075767 | 97 | passed |
| `five-power` | 491917296 | 12,103 + 21,039 + 4 | **failed** |
| `bank-load` | 28448818 | 37 | passed |
| `disk-needed` | 588666268 | 251 | **failed** |
| `disk-all-full` | 296166732 | 780 | passed |
| `space` | 811891158 | 76,711 | passed |
| `kept` | 38500795 | 24,287 | passed |
| `unmended` | 440898868 | 131,382 | passed |
| `disputed` | 197275067 | 128 | passed |
| `wide` | 197907847 | 175,900 | passed |

| run | failure | the same seed, on a quieter machine |
| --- | --- | --- |
| `power`, `five-power` | The harness could not detach a disk after a power cut, probably because another test's mount namespace held it. Nodes could not start on such a disk, so the checks that need a final reading failed too. | Both passed. |
| `disk-needed` | It hung, as [it waited for a node that is rightly not ready](../reviews/changed-fault-tests.md#two-late-changes). | The mended scenario passed. |
| `overload` | The driver could not offer three times the peak. | It failed in the same way on eight cores, where the nodes served 136% of their peak and 112% of its writes. **So it has no verdict.** |
| `overload-large` | A node took 564 MiB under 2,048 callers of large puts, which is more than `node.memory`. **Not traced.** | It passed, with 361 MiB. |

The independent test of the last fixes also repeated four of [the records of clients' requests](promise-verdicts.md) on adc6c222, with 232,677 calls and 91 faults. Each kept every promise that it checks. A fifth was stopped before its check.
1,914 new seeds of the simulator passed at the newest cluster version, on code from just before 999b29c3.

## The nineteenth check

`scripts/promises.sh` ran on 1a47e925, beside other tests, at a load of up to 160 on 32 cores. 60 of its 64 runs passed. Two fixes to backups came later, 6e1f302d and 11c5d9e4.

| run | seed | operations | verdict |
| --- | --- | --- | --- |
| `alone` | 856470596 | 9,097 | passed |
| `feed` | 92603721 | 37 | passed |
| `overload` | 29242422 | 28 | **failed** |
| `bank` | 272963103 | 17,948 | passed |
| `five-mixed` | 851517546 | 22,230 + 15,704 | passed |
| `restored` | 512629988 | 21,817 + 7,389 | passed |
| `wide` | 280048635 | 103,595 | **failed** |
| `feed-copy` | 429810939 | 79,012 | passed |
| `salvage` | 406686355 | 25,615 + 8,510 | passed |
| `dated-ids` | 204849891 | 6,708 | passed |
| `five` | 575883920 | 56,276 | passed |
| `every-fault` | 310937459 | 205,628 | passed |
| `dead-coordinators` | 87827456 | 2,187 | passed |
| `mixed` | 585421262 | 39,144 + 20,051 | passed |
| `five-ledger` | 882382728 | 55 | passed |
| `deposed` | 866218972 | 18,100 | passed |
| `pins` | 273719461 | 36,947 + 22,758 | passed |
| `stranded-1` | 154063905 | 22,872 + 5,886 | passed |
| `etcd-watch` | 877521492 | 132,212 | passed |
| `policies` | 699667445 | 58,295 | passed |
| `access` | 507675144 | 35,485 | passed |
| `backup` | 114793090 | 37 | passed |
| `limited` | 262032633 | 32,685 + 14,863 | passed |
| `power` | 432307656 | 2,918 + 11,931 + 4 | **failed** |
| `stranded-2` | 363928780 | 21,691 + 5,575 | passed |
| `five-power` | 634985242 | 14,201 + 9,304 | passed |
| `salvage-reboot` | 716680696 | 28 | passed |
| `elastic` | 191045071 | 279,420 | passed |
| `every-fault-tls` | 757663662 | 327,555 | passed |
| `salvage-two-of-five` | 67297910 | 28 | passed |
| `salvage-two-of-three` | 944188244 | 28 | passed |
| `fold-one-down` | 952577226 | 46,557 | passed |
| `restored-odd` | 567522513 | 25,249 + 8,701 | passed |
| `salvage-three-of-five` | 754527586 | 28 | passed |
| `overload-etcd-crowd` | 481197554 | 28 | **failed** |
| `clocks` | 53934976 | 27,957 + 12,865 | passed |
| `forgetful-reboot` | 834442428 | 20,672 | passed |
| `salvage-old-disk` | 635734165 | 28 | passed |
| `overload-large` | 121637865 | 28 | passed |
| `salvage-old-disks` | 211657672 | 28 | passed |
| `intruder` | 495835132 | 229,991 | passed |
| `reboot-in-turn` | 144786439 | 50,124 | passed |
| `slow-syncs` | 452432853 | 12,659 + 11,899 | passed |
| `swamped` | 6239479 | 228 | passed |
| `salvage-clock` | 431790617 | 28 | passed |
| `undecided` | 312588669 | 2,079 | passed |
| `fsync` | 68304077 | 441 | passed |
| `copies` | 325729858 | 198,077 | passed |
| `restored-five` | 262713226 | 17,221 + 5,268 | passed |
| `forger` | 345282790 | 81,942 | passed |
| `salvage-twice` | 148918555 | 28 | passed |
| `large-values` | 343798384 | 30,645 + 15,167 | passed |
| `corrupt` | 64874137 | 4,038 | passed |
| `upgrade` | 970418599 | 110,994 | passed |
| `disk-needed` | 930037417 | 278 | passed |
| `spilled-ids` | 910279365 | 48,983 | passed |
| `held-scan` | 796122199 | 98 | passed |
| `disk-all-full` | 352995978 | 780 | passed |
| `tangle` | 937119451 | 58,938 | passed |
| `space` | 681899937 | 82,733 | passed |
| `bank-load` | 681482891 | 37 | passed |
| `kept` | 939364332 | 18,127 | passed |
| `unmended` | 357399934 | 147,198 | passed |
| `disputed` | 485831168 | 128 | passed |

| run | failure | the same seed, on a quieter machine |
| --- | --- | --- |
| `power` | The harness could not detach a disk after a power cut, as in the last check. Nodes could not start, so the checks that need a final reading failed too. | It passed. |
| `overload` | The driver could not offer three times the peak, so it has no verdict again. The nodes served 96% of their peak. | Not run. |
| `overload-etcd-crowd` | The first crowd got 65% of the peak before it, where 70% is required. That peak itself fell by half during the run. | It passed. |
| `wide` | Two kinds of counted scan succeeded 19 and 25 times, where 50 are required. No answer was wrong. | Not run to its end. |

69 of the 70 cases of the bugs known at ef3e152a passed on 93de7243. The other failed in its set-up, when SeaweedFS ended a read of the place's `cluster` file early and `seam backup` gave that error. It passed in a second run. The cause was not traced.

## The twentieth check

`scripts/promises.sh` ran on c963e847, beside other tests, at a load of up to 260 on 32 cores. 56 of 56 runs passed. The lanes `loads` and `wide` were left out, since they need a quiet machine.
Two fixes to objections came later, 89d9e36e and b66701b4.

| run | seed | operations | verdict |
| --- | --- | --- | --- |
| `alone` | 651486186 | 10,137 | passed |
| `feed` | 88719558 | 37 | passed |
| `bank` | 140961418 | 11,789 | passed |
| `five-mixed` | 705502064 | 14,180 + 13,876 | passed |
| `restored` | 567801015 | 14,904 + 7,728 | passed |
| `power` | 906239900 | 20,270 + 15,541 | passed |
| `feed-copy` | 640620072 | 63,876 | passed |
| `salvage` | 741776632 | 16,924 + 7,624 | passed |
| `dated-ids` | 981351839 | 6,824 | passed |
| `five` | 924829741 | 49,602 | passed |
| `every-fault` | 198213867 | 132,749 | passed |
| `mixed` | 426843009 | 18,597 + 17,365 | passed |
| `dead-coordinators` | 339660693 | 2,157 | passed |
| `pins` | 89498369 | 20,935 + 20,585 | passed |
| `stranded-1` | 552149212 | 12,633 + 6,159 | passed |
| `deposed` | 458070695 | 14,594 | passed |
| `five-ledger` | 586367777 | 55 | passed |
| `etcd-watch` | 418044802 | 66,684 | passed |
| `backup` | 190848218 | 37 | passed |
| `access` | 781593227 | 30,082 | passed |
| `slow-syncs` | 224433499 | 6,812 + 8,791 | passed |
| `policies` | 235153049 | 62,501 | passed |
| `fsync` | 922484785 | 438 | passed |
| `limited` | 331975148 | 20,441 + 13,618 | passed |
| `stranded-2` | 530059033 | 18,533 + 5,355 | passed |
| `salvage-reboot` | 640694041 | 28 | passed |
| `corrupt` | 893720039 | 4,038 | passed |
| `five-power` | 445403006 | 11,366 + 9,538 | passed |
| `salvage-two-of-five` | 829466071 | 28 | passed |
| `every-fault-tls` | 116271962 | 196,366 | passed |
| `restored-odd` | 794737977 | 15,001 + 6,438 | passed |
| `disk-needed` | 45211010 | 278 | passed |
| `elastic` | 692961426 | 221,621 | passed |
| `salvage-two-of-three` | 375434740 | 28 | passed |
| `disk-all-full` | 900754038 | 780 | passed |
| `clocks` | 449093077 | 19,838 + 12,317 | passed |
| `salvage-three-of-five` | 745571424 | 28 | passed |
| `fold-one-down` | 399604618 | 33,342 | passed |
| `salvage-old-disk` | 929364725 | 28 | passed |
| `intruder` | 201837476 | 151,906 | passed |
| `forgetful-reboot` | 494961722 | 20,136 | passed |
| `salvage-old-disks` | 55596614 | 28 | passed |
| `restored-five` | 447514754 | 16,018 + 5,397 | passed |
| `reboot-in-turn` | 603698368 | 50,450 | passed |
| `salvage-clock` | 475978292 | 28 | passed |
| `copies` | 399684460 | 162,274 | passed |
| `large-values` | 815594094 | 31,379 + 15,527 | passed |
| `space` | 954472535 | 194,496 | passed |
| `forger` | 590591750 | 95,398 | passed |
| `undecided` | 164402586 | 2,297 | passed |
| `salvage-twice` | 806643823 | 28 | passed |
| `kept` | 685561614 | 26,734 | passed |
| `upgrade` | 165071891 | 113,174 | passed |
| `tangle` | 970875127 | 56,856 | passed |
| `unmended` | 335541278 | 131,375 | passed |
| `disputed` | 305177279 | 128 | passed |

All 70 cases of the bugs known at ef3e152a passed on 25bcf102.

The independent record of clients' requests covered five runs among faults and four upgrades from ef3e152a, with 414,093 calls. The last of each ran on 43feb276. It showed no loss and no wrong answer.
Three of the upgrades at first failed on etcd's order of events and on an error's reason. Those all came before `seam upgrade` had returned, so the checker was changed to allow them until then.

## The twenty-first check

It ran on 16e2d805, on a crowded machine, without the lanes `loads` and `wide`. One line of code changed afterwards, in how Java is known by its `User-Agent`.
Of 56 runs, 55 passed. The other is [an open bug](../bugs/bug-salvage-of-old-disks-missed-a-loss.md).

| run | seed | |
| --- | --- | --- |
| `alone` | 688801146 | passed |
| `feed` | 264123529 | passed |
| `bank` | 565833305 | passed |
| `five-mixed` | 262345737 | passed |
| `salvage` | 373714587 | passed |
| `restored` | 255698670 | passed |
| `power` | 10026116 | passed |
| `feed-copy` | 351476405 | passed |
| `dated-ids` | 808182011 | passed |
| `five` | 752319093 | passed |
| `mixed` | 165117356 | passed |
| `every-fault` | 791215569 | passed |
| `pins` | 68211896 | passed |
| `dead-coordinators` | 805543813 | passed |
| `access` | 259743676 | passed |
| `etcd-watch` | 835185158 | passed |
| `deposed` | 108949872 | passed |
| `five-ledger` | 792212504 | passed |
| `stranded-1` | 289829653 | passed |
| `slow-syncs` | 958673459 | passed |
| `backup` | 984955767 | passed |
| `policies` | 874886173 | passed |
| `limited` | 796545182 | passed |
| `fsync` | 909579952 | passed |
| `stranded-2` | 748880461 | passed |
| `five-power` | 757423996 | passed |
| `corrupt` | 974587846 | passed |
| `salvage-reboot` | 705986361 | passed |
| `every-fault-tls` | 733196326 | passed |
| `elastic` | 707045940 | passed |
| `disk-needed` | 531750552 | passed |
| `salvage-two-of-five` | 392874563 | passed |
| `restored-odd` | 765885061 | passed |
| `salvage-two-of-three` | 920427075 | passed |
| `disk-all-full` | 278776253 | passed |
| `clocks` | 593079112 | passed |
| `fold-one-down` | 28616278 | passed |
| `salvage-three-of-five` | 694938928 | passed |
| `intruder` | 156375667 | passed |
| `space` | 796007841 | passed |
| `forgetful-reboot` | 476910748 | passed |
| `salvage-old-disk` | 25970589 | passed |
| `salvage-old-disks` | 531894527 | **failed** |
| `copies` | 733352429 | passed |
| `kept` | 189377879 | passed |
| `forger` | 710871637 | passed |
| `reboot-in-turn` | 483615898 | passed |
| `large-values` | 96313975 | passed |
| `salvage-clock` | 134401677 | passed |
| `restored-five` | 882811333 | passed |
| `undecided` | 58353269 | passed |
| `salvage-twice` | 732981750 | passed |
| `unmended` | 879281069 | passed |
| `tangle` | 213865583 | passed |
| `disputed` | 332815140 | passed |
| `upgrade` | 605446180 | passed |

All 70 cases of the bugs known at ef3e152a passed on 2de05107. The four races for a span's lock passed 20 runs each on 7826ae88. There `make demo` and `make test` also passed on two shared cores, the latter in 44 minutes.

The independent records of clients' requests had 416,429 calls on 7826ae88, and about 80,000 on 2de05107 and 16e2d805. They showed no loss and no wrong answer.
Their checker no longer requires the events of an etcd `Txn` in the order of their keys, and does not check that they are in that of its operations.

## The twenty-second check

It ran on 2ed562fb, built without a profile, eight runs at a time on four cores each. The runs had the script's arguments and new seeds, and none was repeated. `salvage-merges` is not in the script, and had its defaults.
Of 30 runs, 29 passed. The machine's wall clock jumped ahead twice meanwhile, by about 14 s and 134 s, which the runs' own timers did not see.

| run | seed | |
| --- | --- | --- |
| `salvage-merges` | 830720398 | passed |
| `bank` | 378383166 | passed |
| `upgrade` | 83231680 | passed |
| `salvage-old-disks` | 185960081 | passed |
| `feed` | 94686950 | passed |
| `feed-copy` | 249305126 | passed |
| `copies` | 618712550 | passed |
| `backup` | 295707133 | passed |
| `every-fault` | 252842792 | passed |
| `mixed` | 946481613 | passed |
| `every-fault-tls` | 815289420 | passed |
| `held-scan` | 333618849 | passed |
| `five-ledger` | 164999031 | passed |
| `stranded-1` | 828033550 | passed |
| `restored` | 308672329 | passed |
| `limited` | 400029873 | passed |
| `bank-load` | 303929730 | passed |
| `corrupt` | 95200028 | passed |
| `salvage-two-of-three` | 247592835 | passed |
| `salvage-two-of-five` | 945458799 | passed |
| `salvage-old-disk` | 977314083 | passed |
| `salvage-reboot` | 798215140 | passed |
| `etcd-watch` | 830558626 | passed |
| `salvage-twice` | 397516842 | passed |
| `dead-coordinators` | 875712408 | passed |
| `deposed` | 373520859 | passed |
| `salvage` | 430024819 | **failed** |
| `fold-one-down` | 811532210 | passed |
| `forgetful-reboot` | 654560058 | passed |
| `dated-ids` | 133460500 | passed |

**The failure of `salvage` is not explained.** It failed `replay-undecided` for one of 48,617 operations, and no other check. A dated transaction, called at 69.6 s, about 7 s after the restore began, never learned its fate:
"outcome unknown: the request ID may have been used, and its record lost or forgotten: it is too old, or its span is in doubt after a salvage or an upgrade".
The first jump of the clock came at about that moment, but is far shorter than the replay's `request.keep` of 75 s. The second is longer, but came nearly a minute later, and the caller repeats a write all that while. So the clock alone does not explain it.
A doubt from the salvage gives the same message, but the run had cleared those. The message is only that of the last repeat. This may be a bug that costs an answer; no check saw a loss or a wrong answer. [It was traced later](../bugs/date-from-a-suspended-client.md), and the first jump does explain it.

The check is partial. For lack of time, 35 of the script's 64 runs were not made: `tangle`, `clocks`, `large-values`, `power`, `slow-syncs`, `five-mixed`, `five-power`, `restored-odd`, `restored-five`, `wide`, `pins`, `stranded-2`, `fsync`, `disk-needed`, `disk-all-full`, `space`, `kept`, `unmended`, `disputed`, `alone`, `elastic`, `reboot-in-turn`, `undecided`, `five`, `policies`, `salvage-three-of-five`, `salvage-clock`, `access`, `intruder`, `forger`, `overload`, `overload-etcd-crowd`, `overload-large`, `swamped`, `spilled-ids`.
So no run here cut the power or was a scenario of overload, and no independent record of clients' requests was made. The packages for TypeScript and Python were not driven.

On the same commit the suites had 4,439 passes and one failure, `TestTwinOfATableIsDamage` under the race detector. The commit "mvcc: compress every block, as before" came afterwards, and these runs do not cover it.

## The twenty-third check

It ran on 6f94f0e4, built without a profile, eight runs at a time on four cores each. The runs had the script's arguments, and none was repeated. All had new seeds, but for one `salvage`, which had the seed that failed in the last check.
Of 59 runs, 58 passed. None showed a lost write or a wrong answer. Operations are the recorded ones, plus those that were replayed. A scenario with few judges its own load.

| run | seed | operations | |
| --- | --- | --- | --- |
| `upgrade` | 653607766 | 87,997 | passed |
| `five-power` | 983295716 | 26,616 | passed |
| `overload` | 598869930 | 28 | **failed** |
| `salvage` | 430024819 | 43,005 | passed |
| `slow-syncs` | 902677070 | 28,663 | passed |
| `copies` | 882280038 | 135,885 | passed |
| `power` | 195959561 | 62,398 | passed |
| `corrupt` | 137804888 | 4,038 | passed |
| `every-fault` | 211709234 | 197,842 | passed |
| `feed` | 975242198 | 37 | passed |
| `second-failure` | 291544660 | 43,577 | passed |
| `mixed` | 533904214 | 58,580 | passed |
| `feed-copy` | 531535127 | 103,847 | passed |
| `clean-stops` | 412394047 | 49,020 | passed |
| `backup-partial` | 791786745 | 28 | passed |
| `mixed-spread` | 590109229 | 44,389 | passed |
| `restored` | 581243825 | 41,153 | passed |
| `space` | 16086816 | 35,502 | passed |
| `archive` | 634250533 | 127,804 | passed |
| `bank` | 10339265 | 34,622 | passed |
| `bank-spread` | 787732453 | 30,764 | passed |
| `backup` | 898755800 | 37 | passed |
| `salvage-old-disks` | 170694744 | 28 | passed |
| `salvage-old-disk` | 150432620 | 28 | passed |
| `bank-load-spread` | 231502334 | 37 | passed |
| `every-fault-tls` | 204692980 | 262,557 | passed |
| `stranded-spread` | 637143114 | 36,948 | passed |
| `salvage-reboot` | 700557288 | 28 | passed |
| `salvage-two-of-five` | 112425199 | 28 | passed |
| `stranded-1` | 98587703 | 47,122 | passed |
| `fsync` | 726656079 | 441 | passed |
| `forgetful-reboot` | 732478356 | 21,049 | passed |
| `salvage` | 387653076 | 42,053 | passed |
| `reboot-in-turn` | 952362503 | 59,009 | passed |
| `restored-spread` | 245536423 | 30,638 | passed |
| `five-ledger` | 571647651 | 55 | passed |
| `rolling` | 589465108 | 28 | passed |
| `etcd-watch` | 950108498 | 112,116 | passed |
| `bank-load` | 879406625 | 37 | passed |
| `limited` | 79855763 | 46,771 | passed |
| `dead-coordinators` | 631085337 | 2,171 | passed |
| `five-mixed` | 75616356 | 53,000 | passed |
| `salvage-two-of-three` | 569999813 | 28 | passed |
| `salvage-two-of-five-spread` | 619823974 | 28 | passed |
| `dead-coordinators-spread` | 243042021 | 2,175 | passed |
| `restored-five` | 954278733 | 28,013 | passed |
| `salvage-clock` | 543132112 | 28 | passed |
| `salvage-twice` | 864890940 | 28 | passed |
| `deposed` | 869868987 | 17,496 | passed |
| `restored-odd` | 63300942 | 46,950 | passed |
| `held-scan` | 198054995 | 96 | passed |
| `policies` | 753373875 | 58,560 | passed |
| `five` | 151667757 | 57,945 | passed |
| `disk-needed` | 285899236 | 278 | passed |
| `disputed` | 331283605 | 128 | passed |
| `fold-one-down` | 987146887 | 49,308 | passed |
| `dated-ids` | 521672159 | 6,901 | passed |
| `elastic` | 889277527 | 263,605 | passed |
| `spilled-ids` | 114032799 | 46,540 | passed |

**`overload` has no verdict, as in N43.** The driver could not offer three times the peak: its lag had a p99 of 1,003 ms, where the limit is 250. With 241,253 requests a second offered, the nodes served 108% of their peak and 106% of its writes, with no wrong answer and no failover.

The check is partial. Of the script's 77 runs, 6 were made only on the earlier commit below, and 13 not at all: `tangle`, `clocks`, `disk-all-full`, `kept`, `wide`, `stranded-2`, `salvage-three-of-five`, `access`, `intruder`, `forger`, `overload-etcd-crowd`, `overload-large`, `swamped`.
So P45 was not shown to hold. The packages for TypeScript and Python were not driven, and no record of clients' requests was made apart from `seam-chaos`. No run has expiry, the feed over HTTP or `seam node may-stop` under faults.

### Earlier runs

These ran on b96dfcbc with the commit "chaos: make storms with forced add locks take them", up to two at a time on four crowded cores. That was before the last fixes to the log, value files, floors, farewells and expiry.

| run | seed | operations | |
| --- | --- | --- | --- |
| `bank-spread` | 942735107 | 24,934 | passed |
| `clean-stops` | 836015350 | 44,489 | passed |
| `power` | 954149338 | 57,709 | passed |
| `unmended` | 759840303 | 76,875 | passed |
| `upgrade` | 928727953 | 80,346 | passed |
| `disputed` | 568236311 | 128 | passed |
| `disk-needed` | 641485911 | 278 | passed |
| `stranded-spread` | 755524626 | 29,649 | passed |
| `space` | 573675409 | 34,564 | passed |
| `large-values` | 59407079 | 40,838 | passed |
| `restored-spread` | 274257398 | 18,850 | passed |
| `backup-partial` | 142289700 | 28 | passed |
| `pins` | 256634224 | 49,057 | passed |
| `undecided` | 442756328 | 1,570 | passed |
| `alone` | 935869080 | 11,503 | passed |
| `every-fault-spread` | 305177340 | 167,458 | passed |

Four runs of `dead-coordinators` on fff382e3, with a probe that counted add locks, passed too: seeds 134203911 without spreading, and 144395459, 421938789 and 923009569 with it. A fifth passed, and its log was not kept.
In 923009569, the only one with the smaller amounts, one dead coordinator of 300 held others up for 789 ms. The scenario reports a limit of 500 ms and does not enforce it. The cores were crowded, and the cause was not traced. In the check above, the longest with spreading was 168 ms.

## The twenty-fourth check

It ran on b609dd37, built with its profile, eight runs at a time on four cores each, and `overload` on eight. Other tests shared those cores, and the load average was 87 to 124 when it was looked at.
The runs had the script's arguments and new seeds, and none was repeated. `expiry`, `cards`, `upgrade-calm` and `zone` are not in the script.
Of 75 runs, 72 passed. None showed a lost write or a wrong answer. Operations are the recorded ones, plus those that were replayed. A scenario with few judges its own load.

| run | seed | operations | |
| --- | --- | --- | --- |
| `overload` | 398717728 | 28 | **failed** |
| `standby` | 182149959 | 37 | passed |
| `standby-encrypted` | 979061537 | 37 | passed |
| `standby-place-lost` | 24332095 | 37 | passed |
| `append-only` | 782463031 | 44,184 | passed |
| `restored-encrypted` | 928645680 | 12,699 | passed |
| `cards` | 845875184 | 48,677 | passed |
| `salvage-two-of-five-encrypted` | 850339160 | 28 | passed |
| `backup-encrypted` | 992862775 | 37 | passed |
| `upgrade` | 736589242 | 62,196 | passed |
| `power` | 514012680 | 36,438 | passed |
| `bank-spread` | 292529325 | 15,170 | passed |
| `backup-partial-encrypted` | 996229713 | 28 | passed |
| `every-fault-spread` | 92257921 | 116,419 | passed |
| `every-fault` | 75067081 | 115,301 | passed |
| `bank-load-spread` | 107689128 | 37 | passed |
| `mixed-spread` | 858350184 | 34,834 | passed |
| `second-failure` | 100628855 | 39,014 | passed |
| `archive` | 764341775 | 94,428 | passed |
| `backup-places-encrypted` | 399646997 | 28 | passed |
| `dead-coordinators-spread` | 635634949 | 2,612 | passed |
| `bank` | 170385277 | 22,126 | passed |
| `expiry` | 100255037 | 158,381 | passed |
| `salvage-two-of-three` | 252841183 | 28 | passed |
| `stranded-spread` | 491391206 | 27,608 | passed |
| `clean-stops` | 78180696 | 45,574 | passed |
| `salvage-old-disk` | 472955949 | 28 | passed |
| `salvage-reboot` | 539450179 | 28 | passed |
| `salvage-two-of-five-spread` | 188105057 | 28 | passed |
| `rolling` | 674696585 | 28 | passed |
| `restored-spread` | 86493388 | 25,325 | passed |
| `salvage` | 439332079 | 37,279 | passed |
| `disk-all-full` | 723489385 | 780 | passed |
| `salvage-three-of-five` | 866069180 | 28 | passed |
| `kept` | 43048279 | 26,619 | passed |
| `access` | 427564512 | 44,712 | passed |
| `tangle` | 647906767 | 37,133 | passed |
| `stranded-2` | 916053609 | 29,783 | passed |
| `slow-syncs` | 78216326 | 27,493 | passed |
| `clocks` | 537498559 | 37,916 | passed |
| `forger` | 4430927 | 61,095 | passed |
| `mixed` | 921241046 | 50,486 | passed |
| `fsync` | 805817294 | 441 | passed |
| `space` | 327495106 | 34,392 | passed |
| `five-power` | 271778220 | 20,004 | passed |
| `corrupt` | 541632310 | 4,038 | passed |
| `copies` | 254764486 | 95,709 | passed |
| `large-values` | 51636667 | 39,478 | passed |
| `feed-copy` | 396787403 | 83,634 | passed |
| `intruder` | 731308433 | 107,984 | passed |
| `limited` | 992656389 | 46,257 | passed |
| `salvage-old-disks` | 510430225 | 28 | passed |
| `upgrade-calm` | 168947370 | 37 | passed |
| `every-fault-tls` | 384970926 | 221,846 | passed |
| `bank-load` | 204679841 | 37 | passed |
| `salvage-clock` | 539614602 | 28 | passed |
| `salvage-twice` | 542004633 | 28 | passed |
| `restored` | 135246916 | 43,728 | passed |
| `zone` | 311735940 | 109 | passed |
| `overload-large` | 811538732 | 28 | passed |
| `pins` | 305161248 | 59,140 | passed |
| `deposed` | 135968128 | 18,500 | passed |
| `swamped` | 124929449 | 228 | **failed** |
| `fold-one-down` | 795913934 | 47,214 | passed |
| `five-ledger` | 669477205 | 55 | passed |
| `forgetful-reboot` | 845569744 | 20,886 | passed |
| `alone` | 668491639 | 9,954 | passed |
| `etcd-watch` | 603841715 | 85,828 | passed |
| `undecided` | 818528306 | 2,306 | passed |
| `reboot-in-turn` | 801589613 | 51,592 | passed |
| `disputed` | 51796927 | 128 | passed |
| `dead-coordinators` | 570445817 | 2,172 | passed |
| `dated-ids` | 786827392 | 7,646 | passed |
| `elastic` | 865100145 | 250,962 | passed |
| `overload-etcd-crowd` | 760036197 | 1 | stopped |

**`overload` has no verdict, as in N43, even on eight cores.** The driver's lag had a p99 of 2,024 ms. With 145,703 requests a second offered, the nodes served 84% of their peak and 79% of its writes, with no wrong answer and no failover.

**`swamped` failed, and the cause was not traced.** None of its probes was refused as overload, so it never asked what status says. Either the crowd was too slow on these cores, or the nodes no longer refuse it. Its record passed every other check.

`overload-etcd-crowd` was stopped for lack of time, and has no verdict.

Six salvages ran afterwards with the nodes of 91251bba, which differs only in a test, CI's timings and documents. The nodes were built without a profile, and all six passed: `salvage-merges` (seed 307765095), `salvage-two-of-three` (965377970), `salvage-two-of-five` (522187342), `salvage-three-of-five` (767434818), `salvage-old-disk` (403955542) and `salvage-reboot` (104739474).

The check is partial. Of the script's 86 runs, 14 were not made: `disk-needed`, `unmended`, `stranded-1`, `spilled-ids`, `held-scan`, `five-mixed`, `five`, `policies`, `backup`, `restored-odd`, `restored-five`, `feed`, `backup-partial`, `wide`.
P45 was shown only by `overload-large` and `intruder`, and the part of P53 about overload not at all. The packages for TypeScript and Python were not driven, and no record of clients' requests was made apart from `seam-chaos`.
No run aims at a cursor's limit of bytes (P484), a full stop that loses a zone (P483), a standby at a fork (P479), a removal beside a lost range (P485) or very many replicas (P486).

## The twenty-fifth check

This is the last check before 0.4. It began on 828818e2, and went on with 3b27bd7c, whose code differs only by [a fix to restores beside a fork](../bugs/drill-place-synced-back.md). Both were built with their profile.
All 88 runs of the script were made, with its arguments and new seeds, and so were nine other scenarios. Every run with a backup or a standby was made on 3b27bd7c, eight of them for the second time. Eight short scenarios were dealt to two queues, and so also ran twice.
Of these 113 runs, 111 passed. None showed a lost write or a wrong answer.

Five runs at a time shared eight cores, and a few short ones three to four cores. Other tests used some of the same cores, and the load average was mostly 140 to 240. `swamped` and the three of overload ran in turn on eight cores, and `wide` came last, on thirty.
Operations are the recorded ones, plus those that were replayed. A scenario with few judges its own load.

| run | commit | seed | operations | |
| --- | --- | --- | --- | --- |
| `access` | 3b27bd7c | 84218365 | 24,358 | passed |
| `alone` | 3b27bd7c | 545438114 | 10,849 | passed |
| `append-only` | 3b27bd7c | 279366450 | 101,384 | passed |
| `append-only` | 3b27bd7c | 48583102 | 91,969 | passed |
| `archive` | 3b27bd7c | 242839952 | 85,354 | passed |
| `backup` | 3b27bd7c | 860595593 | 37 | passed |
| `backup` | 828818e2 | 417139164 | 37 | passed |
| `backup-encrypted` | 3b27bd7c | 33052107 | 37 | passed |
| `backup-partial` | 3b27bd7c | 789728708 | 28 | passed |
| `backup-partial` | 828818e2 | 611748799 | 28 | passed |
| `backup-partial-encrypted` | 3b27bd7c | 426322886 | 28 | passed |
| `backup-places-encrypted` | 3b27bd7c | 529749658 | 28 | passed |
| `backup-places-encrypted` | 828818e2 | 69297239 | 28 | passed |
| `bank` | 3b27bd7c | 973338249 | 19,406 | passed |
| `bank-load` | 3b27bd7c | 415488125 | 37 | passed |
| `bank-load-spread` | 828818e2 | 330760964 | 37 | passed |
| `bank-spread` | 828818e2 | 534359747 | 12,729 | **failed** |
| `cards` | 828818e2 | 519845542 | 76,378 | passed |
| `clean-stops` | 828818e2 | 274345027 | 14,068 + 15,705 | passed |
| `clocks` | 3b27bd7c | 991263889 | 12,492 + 17,000 | passed |
| `copies` | 828818e2 | 729241293 | 61,284 | passed |
| `corrupt` | 828818e2 | 633575109 | 4,038 | passed |
| `costly` | 3b27bd7c | 723369968 | 10 | passed |
| `dated-ids` | 3b27bd7c | 830241774 | 6,668 | passed |
| `dead-coordinators` | 3b27bd7c | 564870350 | 2,173 | passed |
| `dead-coordinators-spread` | 828818e2 | 178624865 | 2,579 | passed |
| `deposed` | 3b27bd7c | 735542344 | 17,678 | passed |
| `deposed` | 3b27bd7c | 875010776 | 16,647 | passed |
| `disk-all-full` | 828818e2 | 437376970 | 780 | passed |
| `disk-needed` | 828818e2 | 716109177 | 278 | passed |
| `disputed` | 3b27bd7c | 748217030 | 128 | passed |
| `elastic` | 3b27bd7c | 228365365 | 262,336 | passed |
| `etcd-watch` | 3b27bd7c | 283201069 | 49,841 | passed |
| `every-fault` | 828818e2 | 665064155 | 189,021 | passed |
| `every-fault-spread` | 828818e2 | 240740447 | 123,306 | passed |
| `every-fault-tls` | 3b27bd7c | 347515240 | 178,150 | passed |
| `expiry` | 828818e2 | 552196869 | 135,533 | passed |
| `failover` | 3b27bd7c | 996494153 | 14,032 | passed |
| `feed` | 3b27bd7c | 928921850 | 37 | passed |
| `feed-copy` | 3b27bd7c | 953478569 | 48,120 | passed |
| `five` | 3b27bd7c | 412972609 | 47,670 | passed |
| `five-ledger` | 3b27bd7c | 87921656 | 55 | passed |
| `five-mixed` | 3b27bd7c | 288901359 | 15,237 + 18,290 | passed |
| `five-power` | 3b27bd7c | 730342166 | 8,865 + 8,613 | passed |
| `fold-one-down` | 3b27bd7c | 149026334 | 38,316 | passed |
| `forger` | 3b27bd7c | 897980465 | 48,076 | passed |
| `forgetful-reboot` | 3b27bd7c | 810419987 | 19,973 | passed |
| `forgetful-reboot` | 3b27bd7c | 838349262 | 20,278 | passed |
| `fsync` | 828818e2 | 437387144 | 435 | passed |
| `gatherers` | 3b27bd7c | 788159278 | 36,068 | passed |
| `held-scan` | 3b27bd7c | 203198401 | 94 | passed |
| `hostile` | 3b27bd7c | 51932393 | 10 | passed |
| `intruder` | 3b27bd7c | 404284325 | 118,683 | passed |
| `kept` | 3b27bd7c | 90182515 | 24,514 | passed |
| `large-values` | 828818e2 | 613419506 | 15,196 + 15,876 | passed |
| `limited` | 3b27bd7c | 117037426 | 13,369 + 12,411 | passed |
| `limp` | 3b27bd7c | 165663627 | 138,369 | passed |
| `mixed` | 828818e2 | 689091805 | 19,084 + 21,544 | passed |
| `mixed-spread` | 828818e2 | 336278784 | 13,033 + 12,172 | passed |
| `overload` | 828818e2 | 405016226 | 28 | **failed** |
| `overload-etcd-crowd` | 828818e2 | 715634840 | 28 | passed |
| `overload-large` | 828818e2 | 670920740 | 28 | passed |
| `pins` | 3b27bd7c | 510637282 | 20,970 + 24,313 | passed |
| `policies` | 3b27bd7c | 293485483 | 29,865 | passed |
| `power` | 828818e2 | 985791647 | 14,535 + 17,818 | passed |
| `reboot-in-turn` | 3b27bd7c | 325610941 | 53,413 | passed |
| `restored` | 3b27bd7c | 301226902 | 7,727 + 18,398 | passed |
| `restored` | 828818e2 | 52590992 | 8,646 + 23,939 | passed |
| `restored-encrypted` | 3b27bd7c | 267376987 | 6,746 + 13,803 | passed |
| `restored-five` | 3b27bd7c | 330106462 | 5,358 + 10,508 | passed |
| `restored-odd` | 3b27bd7c | 853749967 | 6,980 + 16,161 | passed |
| `restored-odd` | 828818e2 | 192124114 | 7,611 + 15,148 | passed |
| `restored-spread` | 3b27bd7c | 243087393 | 5,133 + 11,217 | passed |
| `restored-spread` | 828818e2 | 85132211 | 5,429 + 9,116 | passed |
| `rolling` | 828818e2 | 816345143 | 28 | passed |
| `salvage` | 3b27bd7c | 236796460 | 7,469 + 18,144 | passed |
| `salvage-clock` | 3b27bd7c | 241874289 | 28 | passed |
| `salvage-merges` | 3b27bd7c | 789640469 | 28 | passed |
| `salvage-old-disk` | 3b27bd7c | 22356839 | 28 | passed |
| `salvage-old-disk` | 3b27bd7c | 609157635 | 28 | passed |
| `salvage-old-disks` | 3b27bd7c | 408096194 | 28 | passed |
| `salvage-reboot` | 3b27bd7c | 669216009 | 28 | passed |
| `salvage-reboot` | 3b27bd7c | 979048005 | 28 | passed |
| `salvage-three-of-five` | 3b27bd7c | 337094319 | 28 | passed |
| `salvage-three-of-five` | 3b27bd7c | 362430185 | 28 | passed |
| `salvage-twice` | 3b27bd7c | 220565376 | 28 | passed |
| `salvage-two-of-five` | 3b27bd7c | 871532853 | 28 | passed |
| `salvage-two-of-five-encrypted` | 3b27bd7c | 505619963 | 28 | passed |
| `salvage-two-of-five-spread` | 828818e2 | 934452094 | 28 | passed |
| `salvage-two-of-three` | 3b27bd7c | 308085315 | 28 | passed |
| `salvage-two-of-three` | 3b27bd7c | 432849409 | 28 | passed |
| `scattered-one-down` | 3b27bd7c | 84380349 | 483 | passed |
| `second-failure` | 828818e2 | 617928267 | 25,075 | passed |
| `slow-syncs` | 828818e2 | 785276868 | 10,445 + 10,461 | passed |
| `space` | 828818e2 | 983228609 | 24,818 | passed |
| `spilled-ids` | 3b27bd7c | 715247559 | 15,732 | passed |
| `standby` | 3b27bd7c | 917334712 | 37 | passed |
| `standby` | 828818e2 | 991985982 | 37 | passed |
| `standby-encrypted` | 3b27bd7c | 991201579 | 37 | passed |
| `standby-place-lost` | 3b27bd7c | 800489536 | 37 | passed |
| `standby-place-lost` | 828818e2 | 15680191 | 37 | passed |
| `stranded-1` | 3b27bd7c | 948318933 | 5,751 + 11,282 | passed |
| `stranded-2` | 3b27bd7c | 224617181 | 5,067 + 19,570 | passed |
| `stranded-spread` | 828818e2 | 226366243 | 5,236 + 11,818 | passed |
| `swamped` | 828818e2 | 945494898 | 228 | passed |
| `tangle` | 3b27bd7c | 547829075 | 35,600 | passed |
| `undecided` | 3b27bd7c | 810229156 | 1,849 | passed |
| `undecided` | 3b27bd7c | 942483799 | 2,005 | passed |
| `unmended` | 828818e2 | 809345391 | 55,062 | passed |
| `upgrade` | 3b27bd7c | 904921252 | 59,286 | passed |
| `upgrade-calm` | 3b27bd7c | 529342405 | 37 | passed |
| `wide` | 3b27bd7c | 442328034 | 198,579 | passed |
| `zone` | 3b27bd7c | 593368232 | 109 | passed |

**`bank-spread` failed `sufficient`, and no other check.** It had 775 transfers of the 1,000 that it demands, and 94 reading transactions of 100, on cores that were saturated.
To tell crowding from a regression, its seed was played once more, by the nodes of ff8cb331 and of 828818e2 side by side on four idle cores, both built without a profile. They had 1,440 and 1,610 transfers, and both passed. So crowding is the likely cause.

**`overload` failed, and the cause is not proved.** With 115,846 requests a second offered, the nodes served 71% of their peak, but only 61% of its writes, where it demands 70%. The driver kept up, with a lag of 26 ms at p99. No answer was wrong, no leader failed over, and a node took 410 MiB at most.
A compiler and `go vet` were seen filling the nodes' one core and its neighbors as the flood began, which would lower what they served against a peak that had been measured earlier.
To test that, its seed was played once more on 3b27bd7c, on eight cores that nothing else was given. With 156,163 offered, the nodes served 139% of their peak and 135% of its writes, and it passed.
That run chose four busy loops, where the first chose none. Its three measurements beside them gave 63,645, 32,640 and 52,054 requests a second, so the peak is known only roughly, and neither share is precise.

`dead-coordinators` passed, but one of its 300 held others up for 546 ms. The scenario reports a limit of 500 ms and does not enforce it. That was not traced. With spreading, the longest was 458 ms.

`swamped`, which failed in the last check, had 52 probes refused as overload, and status said so after each. `wide` had 109 and 93 current counts, of the 50 that it demands through each API.

Five scenarios had run earlier, on 551eddd0 and two crowded cores, and passed: `upgrade-calm` (seed 381022524), `salvage-clock` (26170954), `held-scan` (217649206), `spilled-ids` (430387731) and `policies` (320049296).

### What it did not check

The packages for TypeScript and Python were not driven, and no record of clients' requests was made apart from `seam-chaos`. The other scenarios that the script lacks, such as those of delayed threads, were not played.
No run aims at a fork of backups (P488, P479), so **none reaches the case that 3b27bd7c fixes**. Nor does one aim at an expiry that is shortened (P482), deleted keys beside a lost range (P489), two keepers (P290), two lost machines under spread transactions (P487), rested connections (P490), or P483 to P486.

### The list and the rules

The list gained P488 to P490, and P14, P150, P172, P290, P304 and P482 were brought up to date. Seven reworded rules of the architecture were read against the code. R30, R39, R61 and R63 agreed with the parts that were read, and three were corrected:

| rule | what the guide had wrong |
| --- | --- |
| R42 | It did not say that a restore, too, judges an unreadable manifest by its name. |
| R60 | It left out that a transaction with a span, or a very large one, takes no add lock. |
| R62 | It said that the key with an overdue lock gets no further add lock. In fact no add lock joins another anywhere in that range. |

## The twenty-sixth check

This followed the first fixes after 0.4: 19 runs, of which 17 passed, three at a time on four cores each of a crowded machine, built without a profile.
None showed a lost write or a wrong answer, but the record of the failed `cards` was never judged.

The runs named "history" use an independent recorder and checker, which keeps no seed. The others are from the script. Operations are the recorded ones, plus those that were replayed. 18d26950 has the code of 9160d744.

| commit | run | seed | operations | verdict |
| --- | --- | --- | --- | --- |
| 88680861 | `standby` | 9111486 | 37 | passed |
| 88680861 | `salvage-two-of-five` | 914142894 | 28 | passed |
| 88680861 | history, five nodes, spread | random | 49,790 | passed |
| 88680861 | `power` | 690907548 | 17,334 + 36,022 | passed |
| 88680861 | `restored-spread` | 899563024 | 6,491 + 22,951 | passed |
| 88680861 | history, late packets, one wrong clock, spread | random | 35,247 | **failed** |
| 88680861 | history, power cuts, a standby | random | 66,037 | passed |
| 88680861 | `cards` | 803254536 | not counted | **failed** |
| 88680861 | `feed` | 994982853 | 37 | passed |
| 88680861 | `every-fault` | 659303506 | 247,810 | passed |
| 88680861 | `upgrade` | 631420903 | 103,751 | passed |
| 9160d744 | `cards`, the same seed | 803254536 | 142,748 | passed |
| 88680861 | `backup` | 825598323 | 37 | passed |
| 9160d744 | `every-fault-spread`, for 90 s | 380320365 | 237,645 | passed |
| 9160d744 | `standby-encrypted` | 42917122 | 37 | passed |
| 9160d744 | `bank-spread` | 362600332 | 26,856 | passed |
| 9160d744 | history, five nodes, late packets, one wrong clock, spread | random | 42,925 | passed |
| 18d26950 | `stranded-spread` | 787890581 | 5,787 + 27,348 | passed |
| 18d26950 | history, a standby, spread | random | 52,902 | passed |

**`cards` failed with 17 ranges unavailable, and the cause is not proved.** One node was wiped, and all four were killed 0.6 s later. Another then found its sync counter gone, which the script had not cleared.
So it counted as a power cut beside a lost disk, and its ranges waited, as [the guarantees](../../docs/guarantees.md#when-a-range-is-available) say. The run was ended at its time limit, before its record was judged.
Probably another cluster removed the counter: its folder is named for the port, and clusters in separate network namespaces shared one `/dev/shm`. The seed passed once more with no change to that.

**One history run failed the checker's rule for the age of a commit time.** Just after all three nodes restarted, one with its clock 700 ms behind, a transaction with a deadline was dated 277 ms before it was sent. The checker allows 100 ms.
It was sent 9 ms before its deadline, so it was no late capture, and every other check held. It looks like the known `time-lost-in-a-restart`, but that was not traced.

The other runs of the script were not made, and neither the packages nor TLS were driven.

## The twenty-seventh check

A tester who had not written the changes for speed recorded what clients sent and got back, on eight cores of a crowded machine, with the data in memory. **All 21 runs passed.** The faults were kills, pauses, cuts and power cuts, and old, wiped and full disks.
The first fourteen ran on a merge of the changes before they had all landed.

| commit | run | requests |
| --- | --- | --- |
| the merge | from 0.4 node by node, going back, and `seam upgrade`, under payments | 73,011 |
| | payments under twelve kinds of fault, spread | 39,683 |
| | 1,300 idle ranges, with late packets | 16,432 |
| | large transactions against an exact model, in four runs, one of them from 0.4 | 36,097; 21,065; 19,004; 48,959 |
| | `stranded-spread`, seed 69938621 | 10,872 + 3,851 |
| | `salvage-merges`, seed 153209392, and `salvage-two-of-five`, seed 990336802 | 28 each |
| | five nodes, with splits and merges; five replicas, with faulty links | 28,556; 15,986 |
| | two runs under the race detector | 7,645; 11,000 |
| bf706b0e | five nodes from 0.4, under payments | 42,477 |
| | every fault, with a standby | 45,102 |
| 287e2f5b | from 0.4, under payments | 58,680 |
| | five nodes, with splits and merges | 61,442 |
| | large transactions in ranges of 1 MiB | 24,096 |
| | 1,300 idle ranges | 14,338 |
| | `every-fault-spread`, seed 311080475 | 270,277 |

Neither the packages nor a slow disk was driven. [The review](../reviews/attack-on-the-changes-for-speed.md) has the one find, and the leads.
