# A write could commit at the `Now` before it

`Client.Now` is rounded up to 32 µs, and so are writes. On one node with its files in memory, 133 of 5,000 puts committed no later than the `Now` that their client had just returned.
A read at that time showed them, and a feed after it left them out. Before timestamps were round, a write's birth prevented that.

A write is now born no earlier than the time to which `Now` has rounded the present. That is at most 32 µs ahead of the clock.

It remains true that `Now` can be ahead of the clock, after an answer from a range that is. A write to another range may then be beneath it. A feed with no `After` has no such gap (P142).

**The test** is `TestAWriteIsBornNoEarlierThanANowThatWasRoundedUp`.
