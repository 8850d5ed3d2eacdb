# A long fetch passed for a hung disk, and one follower's fetches kept out another's

A review suspected both from reading, and both were real. They cost time and no data.

**A long fetch.** A store was hung once any fetch had lasted 4 s, and then refused every request. But the fetch for a large transaction makes many reads, each of which the disk may answer.
A fetch now counts as stuck only for as long as the store has begun no read. One read that hangs among others is noticed by itself, and so that this holds for all that a fetch does,
reads of the log and the opening of tables are now watched too. `TestLongFetchIsHungOnlyOnceItsReadsStop` shows it.

**Old entries.** A leader fetched for one follower at a time, and the first in its list began its next fetch as soon as the last had ended. A learner and a voter that were both behind thus caught up one after the other,
or the second never. Each follower now has a fetch of its own. The script `old_entries_for_two` shows it.

A read of the log costs two more atomic operations. That was not measured.
