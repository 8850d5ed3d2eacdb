# Waiting for the disk

Whatever serves many requests reads without waiting, and leaves a block that is not in memory to a fetch in the background.
A fetch only fills the caches, and its request then starts again from routing. A leader fetches for a write before it proposes it, and a
follower before it applies it.
