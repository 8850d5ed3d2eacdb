# The log's last write, with one sync

**This is not built yet.** The log still syncs twice (R21). There is only a model, `internal/testing/model/lastwrite`.

**Neither design with one sync is as strong as today's.** The copy hides no more losses than today's does. Parity hides one more kind, and is quicker.

## The problem

A start must tell a write that a power cut tore from one that was acknowledged and then damaged. Today a second sync marks the log's end, and every write waits for it.
In a trial at 400,000 ops/s, which made the writes but had no recovery, the median write took 11.5 ms with two syncs, 8.4 with a copy, and 6.3 with parity. The host was busy, and each figure is one run.

## The rules

Every sector ends in a stamp with the frame's sequence, the write's length, and a checksum that includes the sector's offset. Spare files are filled with stamped sectors.
A frame begins on a new page. It is followed by a page of parity in the same write, or is written again elsewhere before the same sync. A start judges the last write in this order:

1. Keep it if it is whole or can be rebuilt, even if a page is old. Otherwise one lost page would hide a loss.
2. Refuse the store if anything later shows that the sync ended. The model assumes that nothing does, which is the worst case.
3. Drop it if a sound old sector lies inside the write. One sector is enough. With a copy, it must be in a page that both copies lack.
4. Otherwise refuse the store. Zeros and bad checksums prove no tear.

"Inside" needs a new stamp to give the length. Without one, only the shortest possible write counts: two pages with parity, and the first page of each copy. What follows a write is always old.

## What the search found

A frame has one to five pages. Each page is new, old, a mixture of sound sectors, or garbled. Four planted mistakes are each caught in both designs.

| the least that it takes | two syncs | parity | copy |
| --- | --- | --- | --- |
| states | 16,368 | 5,456 | 1,118,480 |
| bad pages, for an acknowledged frame not to be kept | 2 | 2 | 2 |
| garbled pages alone, for it to pass for a tear | never | never | never |
| bad pages for that, if some go back to being old | 2 | 2 | 2 |
| whole writes that the disk loses, for that | 2 | **1** | 2 |
| pages that a power cut garbles, for its tear to be refused | never | **2** | **2** |

A tear that leaves only sound sectors is never refused. The copy's second write is under the same sync as its first, so a disk that ignores one flush loses both. Today it must ignore two.

## The present fault tests

This comes from reading the tests, since there is no code to run them on. It assumes that a log which votes alone keeps two syncs.

| test | parity | copy |
| --- | --- | --- |
| raftlog's `TestFailedMarkAcknowledgesNothing` | **Cannot be met**, since nothing waits for the mark. It writes only a segment's first frame, so it would pass unnoticed if that frame kept two syncs. | the same |
| `TestTornFrameIsNotCompletedByTheNext` | **Not as written.** It uses zeros for a lost sector, and those would be damage, which is rebuilt. | the same |
| `TestDamageBeforeTheTailIsCorruption` | **Not as written**, unless mending can be turned off. It expects a refusal for one flipped bit. | the same |
| node's tests that call `loseLogParity` | They must also spoil each frame's parity. | They must also spoil the copy. |
| `TestAnyOneBadPageIsMendedAndNoTwoHideALoss`, `TestAdoptedFrameIsMarked` | Can be met. They garble pages, and put back no old ones. | can be met |
| `TestCrashAtEveryFileOperation` | Can be met, if files that grow keep two syncs. Its tears leave sound sectors. | can be met |
| store's `TestHalvesOfAStoreVouchForEachOther`, `TestEveryLogIsMarkedThoughItsRangesHaveOtherVoters` | Can be met while a trailing mark is kept. | can be met |

Among these, none loses exactly the last acknowledged write while the mark is behind, and none garbles two pages in a power cut. So they would pass over both weaknesses. Add those two tests before choosing.
If R21 is to keep its promise against one lost write, take the copy.

## What is not modelled

The trailing mark, the sync counter, earlier frames, files that grow, and checksums that collide are left out. So is a page with both garbled and sound sectors, and a second crash during recovery.
A torn frame's sectors must not complete the next frame, so a start should go on in a new segment. Two mixed pages might be rebuilt sector by sector, and the model does not try.
