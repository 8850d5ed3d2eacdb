// Package lastwrite goes through every state of the pages of a log's last write, and asks what a start would make of each.
//
// It compares today's two syncs (R21) with two designs of one sync that are not built yet. Both stamp every sector.
// One ends the write with a page of parity, and the other writes a copy elsewhere.
// journal/decisions/last-write.md has the rules and the results. It has only tests.
package lastwrite
