# A lone survivor refuses etcd's serializable reads

**Found by** the independent check of the promises.

**How it showed.** With two of three nodes killed, a `serializable` read with no revision got `Unavailable` from a second later on. etcd answers it. The manual did not say so.

**The cause.** Such a read is a recent one, and is promised to be under a minute old. A node that hears no other machine is unsure of the time.

**No fix is possible** that keeps both that promise and the one that no answer depends on a clock. The survivor cannot tell peers that died a second ago from peers that have gone on for an hour while its own clocks stood still.
In the second case it must refuse. A read that names its revision needs no time, and is answered. [The guide](../../docs/etcd.md#while-a-range-has-no-majority) now says this.
