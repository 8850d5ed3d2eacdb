# Keys aged while a restore had them closed

**Found by** an outside test of the operator's tools.

**How it showed.** A restore took longer than the backup's expiry of 30 s. Its 100,000 keys were deleted within 15 s of its end.

**The cause.** A mark needs every range of its span to answer a read of its bounds, and a closed range answers that. So marks were made, and aged, while keys with older timestamps were still arriving.

**The fix.** A mark's read is refused by a closed range, also in review after a salvage. We thought of a record that says "closed", but a restore that died before deleting it would have stopped expiry for good.

**The test.** `TestClosedSpanIsNotMarked`, with a mutant.
