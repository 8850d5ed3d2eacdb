# An attack on farewells, the early drop and floors

A model that had not written R45, R46 or R70 read their code for orders of events that break them, and wrote the likely ones as scripts.
Where a row says "read", nothing was run. Only the scripts that are named were kept.

## Found

| | what | now |
| --- | --- | --- |
| 1 | [A change could lose a promised floor](../bugs/floor-left-to-an-entry-that-closed-nothing.md), so that a feed or a backup missed a write. | Fixed. |
| 2 | [A start that failed spent its farewell](../bugs/failed-start-spent-the-farewell.md), which stopped the ranges that had a dead voter. | Fixed. |
| 3 | After a stop of all nodes, one zone that stays away can stop ranges, though no machine has rebooted. | A known issue. |
| 4 | Among three or four nodes, one that was stopped cleanly keeps the next from leaving a farewell. | The guarantees now say so. |

**The zone.** Six nodes in three zones stopped zone by zone, and the first two zones started again. Three of those four nodes drew new incarnations, and the range waited for the third zone. 0.3 kept its counters in such a restart.
The later a node stops, the fewer zones its keepers can be in, and a node that gives up refuses the tokens that it kept. The decision's induction covers any one node, and not a zone or a machine with several stores.

A node could keep its counter whenever two of its keepers share a zone and a peer has just stopped. But a zone that reboots as one would then leave almost no farewells, and a death meanwhile would stop ranges.
Reboots by zone are much commoner than a full stop from which a zone does not return, so the choice of keepers stays.

**Three or four nodes.** C was drained and stopped, and B then stopped and rebooted. The range waited for C. `seam node may-stop` refuses to stop B there.

## Held

| attack | how | why it fails |
| --- | --- | --- |
| An image of a stop is started after an early drop, beside the dropped voter, with the other survivor off. | script | It draws a new incarnation. Nothing is served, and a forced removal of the survivor is refused. The write is there when that returns. |
| A start gives up, and its next incarnation helps to commit a write. The stop's image then asks keepers that were off meanwhile, beside a voter that lags. | script, 6 seeds | In four seeds the image does get the old incarnation back. But the voter has logged the later one, so nothing is served. |
| Six nodes stop in turn, and all reboot; or none reboots, and one stays away. | script | They come back, in the second case in their incarnations. |
| All disks go back to images of one full stop. | read | The last to stop had no farewell. They draw new incarnations and refuse, and so in turn do the others. |
| A reboot loses the marks of what was applied, and the incarnation goes on. | read | A clean close syncs the engine. |
| A counter stays behind on one machine while the incarnation goes on at another. | read | Only a farewell moves an incarnation, and it blanks the counter first. |
| `may-stop` beside an unrecorded voter, a joint configuration or a reserve. | read | An unrecorded voter is behind, both halves need a majority, and two voters have none without either. It reserves nothing, so two callers can both hear yes. |
| A voter is replaced after the promise, and elects one that never promised. | `TestFloorBindsAVoterThatJoinsLater` | The change logs the floor. |
| Three of five promise, and one of them goes back to an old disk. | `TestFloorAmongFiveVoters` | The record logs the floor. |
| A lock or a deferred add writes beneath the closed timestamp. | read | Its range is busy until then, and the unlock raises the closed timestamp. |
| A restore loads old versions into a range that a feed has passed. | read | The range is not idle while it loads, and its history then begins above the floor that the first step logged. |
| A backup takes wrong thresholds for skipped spans. | read | It takes the latest of all the answers, so it can only refuse more repeats. |
| A wide scan seals its idle ranges out of order. | read | The first answers come before every look, and the second after every seal. |
| Something new is written before version 4. | read | Farewells, floors, the drop, the reserve and the first range's five each ask for it. A client may still send 0.3 a read of shape `IDLE`, which is refused as invalid, and then reads the ranges. |

After the fixes, 120 seeds of the floors' band passed, and so did one run of the scenario `second-failure` on real processes under load.

## Not tried

- Expiry and archives, beyond that no path but a leader's entry of writes makes a version.
- Images of a stop on real processes under load, and the time that a long chain of keepers adds to the start of a large cluster.
