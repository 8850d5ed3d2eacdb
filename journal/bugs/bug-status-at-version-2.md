# The status of a restored transaction failed until an upgrade

**Found by** the independent test of the operator's tools.

**How it showed.** A backup of a cluster at version 3 was restored into one at version 2. `RequestStatus` of one of its transactions then failed after 15 s.

**The cause.** The record lists its keys, so it is answered only once their ranges have borne it out. They refuse that question before version 3, and the client took that for a passing failure.

**The fix.** The status is "unknown" there. To answer from the record alone could call a transaction applied that a salvage has halved.

**The cost.** It stays so until `seam upgrade`.

**The test** is `TestStatusThatCannotBeProvedUntilAnUpgradeIsUnknown`.
