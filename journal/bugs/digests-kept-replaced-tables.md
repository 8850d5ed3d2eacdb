# Waiting digests kept gigabytes of replaced tables

**Who found it.** [A long run of the main job](../runs/a-disk-for-each-node.md) on machines that were short of CPU.

**How it showed.** A node's files grew by 21 MB a second while its history was level, until the disk was nearly full. They then fell by 3 to 5 GiB at once. All nodes logged that consistency checks did not end.

**The cause,** by reading and by those signs. A digest pins the engine's tables from its entry on, so compactions free nothing until it ends. Up to 16 wait in one queue, which under load works for a 16th of a core.

**The fix.** That queue now [hurries as those of the collections do](../decisions/pacing-collections.md), with a patience of 40 s. It has a whole core once its oldest digest has waited for 20.

**The cost.** An overloaded node gives its checks more of its time. They still begin no more often than before.

**The test** is `TestDigestsKeepTheirTablesOnlyBrieflyUnderPressure`. The run was not repeated on those machines. `seam_engine_replaced_bytes` now shows what readers keep.
