# An attack on log format 7 and on value files

A reviewer who wrote neither read [the log's copies](../decisions/last-write.md) and [the value files](../decisions/value-files.md), looking for an order of events that breaks them.
**It found no way to lose an acknowledged write, to serve a wrong or deleted value, or to write a new format before cluster version 4.** It found five lesser faults, and one in the tests. Each is fixed, and each of the five had a test that failed first.

| found | what it cost |
| --- | --- |
| [A failed write of a frame and its copy](../bugs/failed-write-with-a-copy-cost-the-store.md) | the store, though nothing was lost |
| [Gathering went on into the room that is kept free](../bugs/gathering-filled-the-disk.md) | a store that stops on a full disk |
| [A value file that met the end of the disk stayed open](../bugs/gathering-filled-the-disk.md) | its room, for a time |
| [Large values after many small ones were not counted](../bugs/cleared-values-were-never-freed.md) | their room, for good |
| [A staged value file had no owner](../bugs/check-disowned-staged-values.md) | a false report from `seam check` |
| [Each value file was a kind of its own](changed-fault-tests.md#kinds-of-file-to-damage) | storms that damaged the logs and the manifest less often |

## What held

These were followed through the code, and not staged.

| the attempt | why it fails |
| --- | --- |
| A torn copy is given up, and a later start rebuilds it over another frame. | Whether a copy is enough depends only on the shelf, which no later run writes to. |
| Several copied frames are lost together. | A shelf has a later sequence, and the store is refused. |
| A power cut garbles the page that a new frame shares with earlier ones. | The last whole copy has the parity up to its end. |
| A power cut tears the trailing mark, or falls between the two marks of one frame. | The other mark then claims one frame more, which is durable. |
| A spare is renamed, and the power fails before its shelves are cleared. | Labels depend on the file's number, and a spare is used only once it is cleared. |
| A sync fails, and the next process finds the frame only in the kernel's cache. | It writes the frame again, and marks it. |
| Gathering puts an old version in a newer table, and a lookup stops there. | A lookup asks every table for a later timestamp. |
| A deletion removes only the moved pointer, and the old one returns. | Versions are never deleted with `SingleDelete`. |
| A view that skips tables follows a pointer to a file that is gone. | A deletion or a move has its version's key, so it is skipped only with that. Feeds read no value from before their period. |
| A scan uses a listing from before a file was retired. | The listing is renewed before the retiring, and the scan checks it after taking its hold. |
| A record of the engine's own passes for a version, or a version for a pointer. | The key's prefix is checked, and a live version's count is never 0. |
| The last write of a value file causes a sync, so closing it causes none. | The seal's `Close` always syncs. |
| A value file's name is not durable when its pointers are. | The ingest syncs that folder before the manifest. |
| An export passes over a value that it cannot read. | The iterator keeps the error, and each chunk asks for it. |

## What was run

With the fixes, 300 seeds of the simulator with a bad disk passed, of which half also gather. So did the scenarios `unmended` and `corrupt` on real processes, with seed 1.

## What is left

- A power cut that tears a frame and garbles the first two pages of its copy costs the store. That is the whole copy of a small frame. If most of a range's disks do so in one power cut, the range needs a salvage. Two syncs had no such case.
- A start writes the last frame again unless it is marked, which an acknowledged frame now seldom is. So a second power cut can garble it. Its copy makes up for that.
- A salvage reads no shelves, as it reads no parity. A damaged frame of a store that cannot open is missing from it, though a copy may be whole.
- A tally that runs between a batch's `Clear` and its `Commit` forgets that batch's dead values. They wait for the next tally.
- No scenario with a really full disk was run here.
