# Followers apply late

## The problem

Two replicas in three apply each write with nobody waiting. Among thousands of ranges each did so in a turn of its own, which fetched the replica from memory,
looked up one key, saved one progress record and advanced one view.

## The design

On a busy worker a follower with only plain writes to apply joins a queue for 100 ms. It leaves early for a read that needs its entries, a change of the range, a
request to lead, or once it is 32 entries behind. So a follower read is never refused for it, and a new leader has 100 ms of writes to apply at most.
Every replica still evaluates for itself.

Those that are due are applied 16 replicas at a time. The keys of their next entries are read first, and the cache's buckets and nodes are fetched for all of them together. Leaders get that too.

Sorting a group's keys was not built. Its ranges are far apart, so no two lookups would share a block.
