# A peer that was slow to answer was dialed twenty times over

**How it showed.** In `wide` on crowded cores, the driver's proxies ran out of their 20,000 files, and the nodes never found each other again.

**The cause.** A store began a new attempt to connect every 150 ms until one ended, since TCP is slow to repeat a lost SYN. It did so too when TCP had connected and only the hello was late.
Every link to a starved or paused peer thus kept up to twenty connections open, each with a handshake for that peer to make, and so made it slower.

**The fix.** Each attempt that TCP has connected puts the next one off by a further 150 ms, up to 600 ms. That makes about six in three seconds. Lost SYNs are repeated as often as before.

**The test** is `TestPeerThatIsSlowToAnswerGetsFewHellos`.

**The cost.** Behind a proxy that accepts connections and drops their bytes, a link can take 450 ms longer to come back.

**What is left.** With 27 nodes on four saturated cores, the driver still had 17,000 files open for a moment, but was back at 3,700 within ten seconds.
