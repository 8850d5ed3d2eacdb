package replica

import (
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/eval"
	"github.com/seamkv/seam/internal/kv/peers"
	"github.com/seamkv/seam/internal/kv/storeenv"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// A replica that has missed a split holds keys of the right half, which counts this store among its
// voters though it has nothing here yet. A snapshot or a dismissal from the left half clears those keys
// too, and says nothing of them. If the right half's other voters are lost, they are its last copy.
// So unless those are seen to keep it, the keys are first saved as a remnant, for a recovery to use (R16).

// remnantPatience lets gossip and heartbeats arrive, which usually show that no remnant is needed.
const remnantPatience = time.Second

// Remnants keeps them, in files.
type Remnants interface {
	// Keep saves the keys of the replica's descriptor as they were at its closed timestamp, their records, and its state.
	Keep(of *seampb.ReplicaInfo, replica uint64, data *mvcc.View, state []byte) (path string, err error)
	// Load returns what a file has of a span.
	Load(file string, span keys.Span) (Restoration, error)
}

// A Restoration is what a remnant has of a span that is rebuilt. It lacks only history: without the records
// a repeat would apply twice, and without the holds and decisions a transaction would stay half done.
type Restoration struct {
	Items   []*seampb.Item
	Records []mvcc.Record
	// State is an encoded SnapshotHeader, with only the progress and the holds.
	State []byte
}

// remnant is how far a replica has got with saving one.
type remnant struct {
	busy, complained bool
	// neededSince is when the replica was first kept from being cleared, or 0.
	neededSince time.Duration
	// The keys from savedFrom on were saved as of an applied index, unless that is 0.
	savedAt   uint64
	savedFrom string
}

// MayClear reports whether the replica's keys from one on can go, though nothing takes their place.
// If not, it sets about saving them, and a later call will succeed. Call it exclusively.
func (r *Replica) MayClear(from []byte) bool {
	k := &r.remnant
	if !r.state.HasData() {
		return true
	}
	span := r.desc().Span().Intersect(keys.Span{Start: from})
	if span.Empty() || k.savedAt == r.raft.Applied().Index && k.savedFrom <= string(span.Start) || r.heldElsewhere(span) {
		k.neededSince = 0
		return true
	}
	r.host.Post(func() {
		if k.neededSince == 0 {
			k.neededSince = r.host.Now()
		}
		if r.state.HasData() && !k.busy && r.clock.Due(k.neededSince+remnantPatience) {
			r.saveRemnant(span)
		}
	})
	return false
}

// heldElsewhere reports whether each key of a span is known to be in a newer range, which either does
// not count on this store or is kept by its other voters.
func (r *Replica) heldElsewhere(span keys.Span) bool {
	for key := span.Start; ; {
		owner := r.env.Superseded(key, r.desc().Generation)
		if owner == nil {
			return false
		}
		if slices.Contains(owner.Voters(), r.env.Store) && !r.keptByOthers(owner) {
			return false
		}
		if key = owner.End; keys.CompareEnds(key, span.End) >= 0 {
			return true
		}
	}
}

// keptByOthers reports whether another voter of a newer range answers, and its disk too, and has the range. It has if it
// leads it. It also has if it is in the incarnation that this replica has on record, since a majority holds each split and
// this store is not of it. Any other might be back on a disk from before the split, and count on this store in turn.
func (r *Replica) keptByOthers(owner *seampb.Descriptor) bool {
	local := r.host.Local(owner.Id)
	return slices.ContainsFunc(owner.Voters(), func(store uint64) bool {
		if store == r.env.Store || r.env.Peers.Health(store) <= peers.Sick {
			return false
		}
		m := r.desc().OnStore(store)
		return local != nil && local.View().Leader == store ||
			m != nil && r.rangeState.IncarnationOf(m.Replica) == r.env.Peers.Incarnation(store)
	})
}

func (r *Replica) saveRemnant(span keys.Span) {
	k := &r.remnant
	cannot := func(why any) {
		if !k.complained {
			k.complained = true
			r.logger().Error("this replica stays as it is until what may be the last copy of some keys can be kept", "span", span.String(), "why", why)
		}
	}
	if r.env.Space() != storeenv.Ample {
		cannot("the disk is nearly full")
		return
	}
	k.busy = true
	r.host.Background(Urgent, func() Job {
		if k.busy = r.state.HasData() && r.desc().Span().Covers(span); !k.busy {
			return nil
		}
		data, err := r.env.Engine.Pin(span, r.data.Tombstones)
		if err != nil {
			r.host.Fail(err)
			return nil
		}
		info, applied := r.Info(), r.raft.Applied().Index
		info.Route = &seampb.Route{Range: &seampb.Descriptor{Id: r.rangeID, Start: span.Start, End: span.End, Generation: r.desc().Generation}}
		state := wire.Encode(&wire.SnapshotHeader{Progress: new(r.progress()), Attachment: Attachment{holds: r.data.Holds.Clip(span)}.encode()})
		return &keepJob{data, func() {
			path, err := r.env.Remnants.Keep(info, r.ID(), data, state)
			r.host.Post(func() {
				if k.busy = false; err != nil {
					cannot(err)
					return
				}
				k.savedAt, k.savedFrom = applied, string(span.Start)
				r.logger().Warn("kept what may be the last copy of some keys", "span", span.String(), "kept", path)
				r.collectIfObsolete()
			})
		}}
	})
}

// write returns the state that goes with what it has written. The zero Restoration is an empty span.
func (from Restoration) write(b *mvcc.Batch, span keys.Span) (eval.State, error) {
	if from.State == nil {
		return eval.State{}, nil
	}
	var h wire.SnapshotHeader
	if err := h.UnmarshalVT(from.State); err != nil {
		return eval.State{}, err
	}
	attachment, err := DecodeAttachment(h.Attachment)
	if err != nil {
		return eval.State{}, err
	}
	grown := b.Grown()
	for _, item := range from.Items {
		if err := b.Put(item.Key, mvcc.Version{Timestamp: item.Modified, Created: item.Created, Count: item.Version, Value: item.Value}); err != nil {
			return eval.State{}, err
		}
	}
	for _, record := range from.Records {
		b.PutRecord(record.Key, record.ID, record.Timestamp, record.Data)
	}
	data := dataFrom(h.Progress, Attachment{holds: attachment.holds.Clip(span)})
	data.Proofs, data.StoredBytes, data.SizeStale, data.VacantAt = data.Proofs.Clip(span), b.Grown()-grown, true, 0
	return data, nil
}
