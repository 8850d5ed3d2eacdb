package replica

import (
	"cmp"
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
// So unless one of those says that it keeps them, the keys are first saved as a remnant, for a recovery to use (R16).

// RemnantPatience lets gossip and answers arrive, which usually show that no remnant is needed. Call it exclusively, or on the worker.
func (r *Replica) RemnantPatience() time.Duration { return time.Second + r.remnant.slack }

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

// remnant is how far a replica has got with saving one, or with learning that it need not.
type remnant struct {
	busy, complained bool
	// dismissedAt is when the replica was first to be removed, or 0.
	dismissedAt time.Duration
	// askedAt is when it last asked who keeps its keys, and firstAskedAt when it first did.
	askedAt, firstAskedAt time.Duration
	// slack is how much longer than usual the slowest of those asked may take.
	slack time.Duration
	// answers has the latest for each span, by its first key.
	answers map[string]custody
	// The keys from savedFrom on were saved as of an applied index, unless that is 0.
	savedAt   uint64
	savedFrom string
}

// custodyLasts is how long an answer counts. The last part of a span may be answered for hours after the first.
const custodyLasts = 10 * time.Second

// custody is a voter's word that it has the keys up to an end, and when it was asked.
type custody struct {
	end     []byte
	askedAt time.Duration
}

func (r *Replica) hasSaved(span keys.Span) bool {
	return r.remnant.savedAt == r.raft.Applied().Index && r.remnant.savedFrom <= string(span.Start)
}

// MayClear reports whether the replica's keys from one on can go, though nothing takes their place. since is when
// the clearing became due: nothing that was asked earlier counts. If they cannot, it asks who keeps them, and
// after RemnantPatience sets about saving them, so a later call will succeed. Call it exclusively.
func (r *Replica) MayClear(from []byte, since time.Duration) bool {
	k := &r.remnant
	if !r.state.HasData() {
		return true
	}
	span := r.desc().Span().Intersect(keys.Span{Start: from})
	if span.Empty() || r.hasSaved(span) {
		return true
	}
	doubts, known := r.doubts(span, max(since, r.host.Now()-custodyLasts-k.slack))
	if known && len(doubts) == 0 {
		return true
	}
	r.host.Post(func() {
		if !r.state.HasData() {
			return
		}
		if len(doubts) > 0 && (k.askedAt < since || r.host.Now() >= k.askedAt+peers.Interval) {
			r.askForCustody(doubts)
		}
		if !k.busy && r.host.Now() >= max(since, k.firstAskedAt)+r.RemnantPatience() {
			r.saveRemnant(span)
		}
	})
	return false
}

// A doubt is the part of a replica's keys that is in a newer range, which counts this store among its voters.
type doubt struct {
	span    keys.Span
	rangeID uint64
	voters  []uint64
}

// doubts returns the parts of a span that no other voter has been found to keep, since a time.
// It also reports whether the newer range of every key is known.
func (r *Replica) doubts(span keys.Span, since time.Duration) (doubts []doubt, known bool) {
	for key := span.Start; ; {
		owner := r.env.Superseded(key, r.desc().Generation)
		if owner == nil {
			return doubts, false
		}
		part := owner.Span().Intersect(keys.Span{Start: key, End: span.End})
		answer, answered := r.remnant.answers[string(key)]
		kept := answered && answer.askedAt >= since && keys.CompareEnds(answer.end, part.End) >= 0
		if voters := owner.Voters(); !kept && slices.Contains(voters, r.env.Store) {
			doubts = append(doubts, doubt{part, owner.Id, voters})
		}
		if key = owner.End; keys.CompareEnds(key, span.End) >= 0 {
			return doubts, true
		}
	}
}

func (r *Replica) askForCustody(doubts []doubt) {
	k := &r.remnant
	k.askedAt, k.slack = r.host.Now(), 0
	k.firstAskedAt = cmp.Or(k.firstAskedAt, k.askedAt)
	for _, d := range doubts {
		question := &wire.Custody{Range: r.rangeID, Generation: r.desc().Generation, AskedAt: int64(k.askedAt), Start: d.span.Start, End: d.span.End}
		for _, store := range d.voters {
			if store != r.env.Store {
				k.slack = max(k.slack, r.env.Peers.Slack(store))
				r.tell(store, d.rangeID, &wire.Control{CustodyQuestion: question})
			}
		}
	}
}

// TakeCustody takes another voter's answer. Call it on the worker.
func (r *Replica) TakeCustody(answer *wire.Custody) {
	k, askedAt, start := &r.remnant, time.Duration(answer.AskedAt), string(answer.Start)
	if !r.state.HasData() || answer.Generation != r.desc().Generation {
		return
	}
	if r.takeSources(answer); k.answers[start].askedAt >= askedAt {
		return
	}
	if k.answers == nil {
		k.answers = map[string]custody{}
	}
	k.answers[start] = custody{answer.End, askedAt}
	r.collectIfObsolete()
}

// Supersedes reports whether a view of the replica has its range's keys as of a higher generation, and nothing is known to be
// wrong with them. Since it must be higher, no two replicas can each stand in for the other. It may be called from anywhere.
func (r *Replica) Supersedes(v *View, generation uint64) bool {
	return v.State.HasData() && v.RangeState.Range.Generation > generation &&
		v.Halted == "" && v.RangeState.Diverged != r.ID() && !v.RangeState.Disputed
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
