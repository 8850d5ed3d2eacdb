# Records that made no sense had a store set aside

**Found by** the independent test of the remaining promises, which changed a range's bound under a good checksum.

**How it showed.** The node set its store aside, and three such nodes all ran empty. Each should have exited and moved nothing.

**The cause.** Overlapping ranges, an undecodable identity and an undecodable copy of the settings were reported as damage to the disk.

**The fix.** All three are `ErrUndecodable`. The cost is that an operator must give such a node an empty folder.

**The test** is `TestRecordsThatMakeNoSenseCondemnNoStore`.
