# A node that woke dated transactions before they were sent

**Found by** an outside test that recorded card holds under faults.

**How it showed.** A leader was paused for two seconds while a second voter was away. A capture that was first sent a second after its hold had expired then committed, with a timestamp from before the expiry.

**The cause.** The node read heartbeats that had waited in its socket, and took each for just said. The clock shows only what two machines have reached, so it fell back to the old word's time, and the store was sure of that.
Heartbeats that a link has held up do the same with no pause. And `Vote` reported success even where it had left the store unsure, as after a suspend.

**The fix.** A vote that falls further behind the store's own wall clock stands only on words that were asked for since. A pause or a suspend begins that wait anew.
Until then the last vote stays in force, and lapses after a second. Every user of the time asks the same clock, so request IDs, recent reads and certificates are covered too.

**Two other rules lost.** To refuse every word over a second old leaves errors of up to a second, and a store on a slow link could never write. To distrust words only after the store's own pause misses the link that holds them up.

**What it costs.** After such a wait a leader takes no write for one round trip. On a link that stays slow, the time is behind by the link's delay, as it was.

**The tests.** `TestWordsThatWaitedSetNoClockBack`, and `TestLinkThatStaysSlowLeavesAStoreSure`.
