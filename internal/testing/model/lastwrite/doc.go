// Package lastwrite goes through every state of the pages of a log's last write, and asks what a start would make of each.
//
// It compares two syncs (R21) with three designs of one sync. One ends the write with a page of parity, and one writes a copy
// elsewhere; both stamp every sector. The third, which release 0.4 wrote, stamps only the copy and gives that parity.
// journal/decisions/last-write.md has the rules and the results. It has only tests.
package lastwrite
