# Two sessions each held what the other needed for a line

**Found by** the simulator's `TestNobodyStarves`.

**How it showed.** With six coordinators, one account served nothing for 3 s, not even a single add.

**The cause.** One session had the account, and needed the key of its next line. Another had guessed and locked that key, and needed the account. Each transaction let go in time, but the next to arrive wanted the same lock, so neither session ever released it.

**The fix.** No key is guessed from a counter that another session has. A lock is also released and asked for anew if its transaction waits for an earlier key whose holder has stalled.

**The test.** `TestNobodyStarves`, where it showed in one crowd of 240.
