# A burst of new watches was half canceled

**Found by** the independent test of the clients.

**How it showed.** Of 1,200 watches that were opened at once, 590 to 715 were canceled for want of memory. The node had room for them all.

**The cause.** Each opened a feed of its own to learn the present, and those feeds filled the pool. A refusal of memory then canceled the watch, which etcd's client takes as final.

**The fix.** Only 32 such feeds are open at once, and one that is refused is tried again. A watch that finds no memory for itself waits up to 10 s.

**The cost.** A node that really has no room says so 10 s later, once for each stream.

**The test.** `TestNewWatchOutlastsAShortageOfMemory`.
