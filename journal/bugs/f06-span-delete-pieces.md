# A span delete was taken for a piece of another

**How it showed.** A delete of `[k/a, k/z)` under the request ID `archive` crossed a boundary at `k/m`. A later delete of `[k/m, k/z)` under the
same ID was acknowledged, and deleted nothing (P24, P27). An ID belongs to its key, so the second was a new write.

**The cause.** Every piece of a named span delete left its record under the caller's ID, at the key where the piece began. That key is
wherever a range happened to start. So a piece could pass for the caller's own write to that key, or be refused because of one.

**The fix.** Only the first piece has the caller's ID. Each later one is named by a hash of the ID, the start and the timestamp of the
piece before it. A repeat gets those from the records, and so finds the same pieces. The timestamp is there for an ID that is used again
after `request.keep`: a later piece's record may outlive the first's, and must not answer for the new delete.

**The test** is `TestSpanDeleteIsNotTakenForAPieceOfAnother` in `client`, and the mutant is `piece-id`.

**The cost.** None. The IDs of later pieces have changed, so an old client and a new one must not repeat each other's span deletes.

## Changed tests

`TestDeleteSpanTilesWhileRangesChange` required every piece to carry the caller's ID, which was the bug. It now requires the first piece
to carry it, and each of the others to carry another.

## A second reader

A repeat finds the same pieces after any split or merge, since each record has the timestamp and the end from which the next is named. Nothing was found. The changed test asks more than it did.
The new one ended its process under the mutant, which the tool does not count as a catch. It now fails instead.
