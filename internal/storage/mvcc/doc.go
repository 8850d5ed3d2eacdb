// Package mvcc stores the versions of keys on Pebble. It knows nothing of ranges: callers
// name spans, and keep each span's Tombstones themselves.
//
// A Batch writes, Engine.Get reads one key, and a View pins a span to scan it, export it or collect
// its garbage. An Import receives an export, and Engine.Install puts it in place of whatever was there.
//
// # What is stored
//
// A key's versions and the records of its request IDs lie side by side, newest first (encoding.go). So a
// span of keys is a span of Pebble, and whatever clears or copies a span takes its records along.
//
// # A write
//
// Pebble keeps the tables and compacts them, but writes go round its log and its memtable. The Raft log has
// made them durable already, and a second log would double the bytes and the syncs.
//
//	Batch --commit--> filling buffer --full--> sealed buffer --flush--> tables
//	                        |
//	                        +--Sync--> a pack, in Pebble's log
//
// A commit is a copy into a buffer (behind.go, and package buffer). A full buffer is written as tables, which Pebble
// takes in as one step (flush.go). A crash loses the buffers. That is harmless for changes that come with a Track, which is
// a record of how far the caller's log has been applied: each track goes back to an earlier record, with exactly the
// changes that came before it (R17). Changes that cannot wait for the flush are made durable in packs (packs.go).
//
// The flush puts the larger versions in value files, and pointers to them in the tables (values.go, and package valuefile).
// Keys that are written in order keep their small values, in tables that need no compacting (runs.go).
//
// # A read
//
// A read of one key asks the cache, then the buffers from the newest, and then the tables (get.go). The cache and
// the direct table reader are in package pointread. They are only shortcuts: each may say that it does not know, and Pebble's
// iterator then answers. That iterator, with the buffers laid over it, also serves every View (iterator.go).
//
// Readers take no lock that a flush holds. Instead there is one order: a buffer is let go only after every reader can
// find its tables, and a reader looks at the buffers first. So it may see a change twice, but cannot miss one.
//
// A goroutine that serves many requests must not wait for the disk. It tries a read that may not, and leaves the rest to a fetch (cold.go).
//
// # Damage
//
// An engine that has lost something must not pass for one that is merely behind. Every page is sealed to its engine, file and
// offset (package enginefs). Every step leaves a numbered receipt, so a hole in the series shows (receipts.go), and the
// engine and the Raft log each record how far the other had got. Open proves all this before it writes anything.
// A failed write or sync fails the engine for good, since the kernel may have dropped the data. A bad page of a table
// fails only the reads that need it, if Options.Damaged is set.
//
// # Space
//
// Deleting needs room too, since a compaction keeps its inputs until it ends. The type space cuts compactions to fit, holds
// a ballast for when they do not (space.go, ballast.go), and compacts the spans in which much was deleted (reclaim.go).
// Dead values are freed by copying the live ones around them (gather.go).
package mvcc
