# A large store checked its ranges less often than promised

**How it showed.** By reading (A17 of the admitted defects). The guides say that a wrong replica is found in an hour on average. A node that led 100 GiB took seven hours over one round of checks, and nothing said so (P43).

**What caused it.** Checks were paced at a fixed 4 MiB a second, which covers 14 GiB in an hour.

**How it was fixed.** The pace is now at least the rate that covers all of the store's data in an hour (`controller.checkCost`).

**Which test shows it.** `TestStoreOfAnySizeChecksAllItsRangesWithinAnHour`. With the fixed rate it reports over four hours for 1,000 ranges. It tests the pace alone: no run has had a store that large.

**What it cost.** A store of over 14 GiB reads more for its checks: all its data once an hour, as the setting always said. `range.check-every` lowers that.

**A second reader.** By reading, a check is charged for history too, while the pace is set by the data without it. So a store that leads all its ranges and has much history takes longer than the hour. One that leads a third has room to spare.
