# A salvage of a standby kept half of a round

**Found by** an outside test of the operator's tools.

**How it showed.** A standby lost its majority amid a round, after its source was gone. The salvage had thousands of payments with one leg.

**The cause.** Each range was exported at its own latest time. An opening takes every range back to the standby's time, and the salvage did not.

**The fix.** It does the same, by the record in the first range.

**The test.** `TestStandbyIsSalvagedAtItsOwnTime`.
