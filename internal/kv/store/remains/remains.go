// Package remains reads a store that will never run again, for a salvage. It applies logged entries to copies
// of the replicas, lends the stretches of the log, and reads round bad sectors. It writes nothing.
package remains

import (
	"github.com/seamkv/seam/internal/kv/salvage"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// Store is what is left of one.
type Store struct {
	Engine *mvcc.Engine
	Log    *Log
	// Load returns a new draft of a range, or nil if the store has no data of it.
	Load func(rangeID uint64) *Draft
	// Rebuilt is from the store's identity.
	Rebuilt int64
	// IsDamage tells the errors that the disk is to blame for.
	IsDamage func(error) bool
}

// Disk is the store as a salvage reads it, together with the entries that others have lent.
func (s Store) Disk(lent []*salvage.Lent) salvage.Disk {
	p := replay{load: s.Load, rebuilt: s.Rebuilt, lent: lent}
	return salvage.Disk{Engine: s.Engine, Replay: p.run, Stretches: s.Log.outline, Entries: s.Log.entries, IsDamage: s.IsDamage}
}
