# A client with a prefix could misstate any feed's lag

**Found by** the independent test of the clients.

**How it showed.** A certificate with a prefix reported a lagging feed of keys that it could not read, and `seam status` showed that feed.

**The cause.** A client's report rides on its request for routes, which any certificate may make, and its span was not checked.

**The fix.** A node ignores a report unless the caller may read the whole span.

The lag of a caller's own feed is still its own word, since only a reader knows its checkpoint. It could as well be that slow, the status gives its address, and no report can lower the metric.

**The test** is `TestCallerReportsOnlyOnFeedsThatItMayRead`.
