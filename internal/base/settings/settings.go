// Package settings holds what an operator may change: for one node with --set, or for all with "seam config set".
package settings

import "time"

// Settings are those in force on one node. Nodes may differ: nothing that
// replicas must agree on is read from here while applying the log.
type Settings struct {
	Replicas        int64         // replicas
	FirstReplicas   int64         // replicas.first
	RangeMaxBytes   int64         // range.max-bytes
	RangeMinBytes   int64         // range.min-bytes
	RangeMergeAfter time.Duration // range.merge-after
	RangeSplitLoad  int64         // range.split-load, requests a second
	RangeColdLoad   int64         // range.cold-load, requests a second
	RangeCheckEvery time.Duration // range.check-every
	LogMaxEntries   int64         // log.max-entries
	LogMaxBytes     int64         // log.max-bytes, for all of a store's logs
	HistoryKeep     time.Duration // history.keep
	CursorMaxBytes  int64         // cursor.max-bytes; 0 goes by the free space
	RequestKeep     time.Duration // request.keep, for caller-supplied request IDs
	RequestMaxBytes int64         // request.max-bytes
	SlowAfter       time.Duration // request.slow-after
	NodeDeadAfter   time.Duration // node.dead-after
	NodeDropAfter   time.Duration // node.drop-after
	NodeSlowFactor  float64       // node.slow-factor; 0 is never
	// node.max-version keeps "seam upgrade" from passing a version. It is off (0) by default, as nothing else raises one. Set
	// it to found a cluster that an earlier release can join.
	NodeMaxVersion int64 // node.max-version
	NodeMemory     int64 // node.memory
	SnapshotBudget int64 // snapshot.max-staged-bytes
	SnapshotRate   int64 // snapshot.rate, bytes a second sent by one store
	BackupRate     int64 // backup.rate, bytes a second read by one node
	TxnSpreadFrom  int64 // txn.spread-from, transactions in a batch; 0 is never, and 1 always (journal/decisions/add-locks.md)

	// rangeMaxSet is true once range.max-bytes has been set to its default. rangeGrown is for RangeLiveBytes.
	rangeMaxSet bool
	rangeGrown  int64
	// given is what Given returns, joined so that Settings can be compared.
	given string
}

// Default returns the settings of a node started without --set.
func Default() Settings {
	return Settings{
		Replicas:        3,
		FirstReplicas:   5,
		RangeMaxBytes:   usualRangeBytes,
		RangeMinBytes:   256 << 10,
		RangeMergeAfter: time.Minute,
		RangeSplitLoad:  20_000,
		RangeColdLoad:   250,
		RangeCheckEvery: time.Hour,
		LogMaxEntries:   250_000, // about as large as the snapshot of a full range
		LogMaxBytes:     4 << 30,
		HistoryKeep:     2 * time.Minute,
		RequestKeep:     24 * time.Hour,
		RequestMaxBytes: 256 << 20,
		SlowAfter:       100 * time.Millisecond,
		NodeDeadAfter:   5 * time.Minute,
		NodeDropAfter:   time.Second, // within which a small range is repaired
		NodeSlowFactor:  1.5,
		NodeMemory:      4 << 30,
		SnapshotBudget:  1 << 30,
		SnapshotRate:    256 << 20,
		TxnSpreadFrom:   400,
		BackupRate:      32 << 20,
	}
}
