# A flood at its own address kept a distant client from ever connecting

This is fixed, as far as it can be. It cost time and no data (A18).

**How it showed.** Strangers kept a port's places full, and dialed again whenever they were closed. Clients at the same address, whose answers took 200 ms, got no handshake through in 20 s.

**The cause.** A full port closes whatever has kept it waiting for 100 ms, and a distant client always does. This had been put down as impossible to help, since nothing tells such a client from the flood.
A second reader found that this shows only that a node cannot prefer the client. It need not close every one of its attempts.

**The fix.** One connection in sixteen, chosen by lot, may keep the port waiting for 500 ms (`preauth/preauth.go`). A stranger cannot change another's lot, so a client that tries again gets through.

**The test** is `TestDistantClientGetsThroughAFloodAtItsOwnAddress`, which fails without the fix. The mutant is `lot`.

**The cost.** A silent stranger keeps its place for 125 ms on average, where that was 100, so under a flood the kernel's queue empties a fifth more slowly. A distant client still needs sixteen attempts on average, and one that is over 500 ms away gets none through.
