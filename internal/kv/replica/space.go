package replica

import (
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/peers"
	"github.com/seamkv/seam/internal/kv/wire"
)

// Space is how much room a store's disk has. It must never run out altogether,
// because deleting data takes some too.
type Space int32

const (
	// Ample is room enough.
	Ample Space = iota
	// Full stores pass their leaders to those that are not, and get no new replicas.
	// A range takes no more data if its leader's store is full, or a majority's.
	Full
	// Exhausted stores are full, and also fall behind rather than store more data. Their
	// replicas are rebuilt where there is room. A range that cannot commit without one takes
	// no more data, and presses on it what is in the log already: deletes, reads and
	// repair would all wait behind that.
	Exhausted
	// Spent stores are exhausted, and take no data even when they are pressed.
	Spent
)

// Reserve is the free space below which a disk counts as Full. Deletes, and the
// compactions that turn them into free space, need room to work in.
func Reserve(diskBytes uint64) uint64 { return min(diskBytes/8, 1<<30) }

// LastReserve is the free space below which a disk counts as Spent.
func LastReserve(diskBytes uint64) uint64 { return Reserve(diskBytes) / 8 }

// SetSpace may be called from anywhere.
func (e *Env) SetSpace(s Space) { e.space.Store(int32(s)) }

// Space may be called from anywhere.
func (e *Env) Space() Space { return Space(e.space.Load()) }

func (e *Env) takesData(pressed bool) bool {
	return e.Space() < Exhausted || pressed && e.Space() < Spent
}

func addsData(w *seampb.Write) bool {
	m := w.GetMutation()
	return m.GetKind() != seampb.Mutation_DELETE_SPAN && (m.GetKind() != seampb.Mutation_DELETE || m.Otherwise != nil)
}

// lacksRoom reports whether a majority of the voters is full, by gossip, or whether every
// majority that answers includes an exhausted one.
func (r *Replica) lacksRoom() bool {
	cluster := r.env.Cluster()
	notFull := func(m *seampb.Member) bool {
		store, _ := cluster.Store(m.Store)
		return !store.Full
	}
	stores := func(m *seampb.Member) bool {
		health := r.env.Peers.Health(m.Store)
		return health != peers.Silent && health != peers.Exhausted
	}
	return !r.desc().HasMajority(notFull) || !r.desc().HasMajority(stores)
}

// makeRoom cuts an append short before any entry that an exhausted store has no
// room for. It reports false if that leaves none: an answer would only have the
// leader send them again at once.
func (r *Replica) makeRoom(m *wire.Message) bool {
	if r.env.takesData(m.Pressing) {
		return true
	}
	first := slices.IndexFunc(m.Entries, func(e *wire.Entry) bool {
		var writes wire.Writes
		return len(e.Data) > 0 && e.Data[0] == writesTag && writes.UnmarshalVTUnsafe(e.Data[1:]) == nil && slices.ContainsFunc(writes.Writes, addsData)
	})
	if first >= 0 {
		m.Entries = m.Entries[:first]
	}
	return first != 0
}
