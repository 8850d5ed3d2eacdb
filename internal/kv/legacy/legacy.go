// Package legacy is all that a store needs only because it once had format 13, that of commit 9dd52c34.
//
// After a kill, a range's replicas have applied different prefixes of its log, and nobody knows which
// entries are committed. So a store cannot convert its replicas by itself. Their logs do:
//
//  1. When the store is first opened, [Adopt] marks each replica, in RangeState.Legacy.
//  2. While a range has that mark, its entries of writes are old ones. [Apply] gives them to a frozen copy
//     of the code that they were written for. Splits, merges and snapshots pass the mark on.
//  3. Its next leader begins its term with an entry that has every replica [Convert], which ends the mark.
//     A frozen range does not change, so its Thaw does that, and it merges no more until then.
//
// A range that serves is thus in the present format, and no new entry meets an old state.
package legacy

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/seamkv/seam/internal/kv/eval"
	"github.com/seamkv/seam/internal/kv/legacy/internal/oldeval"
	"github.com/seamkv/seam/internal/kv/legacy/internal/oldholds"
	"github.com/seamkv/seam/internal/kv/legacy/internal/oldpb"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// Format is that of the stores which Adopt takes.
const Format = 13

// These begin the keys of a replica's records in that format.
const rangeStateRecord, progressRecord = 'l', mvcc.Progress

// Adopt marks all of a store's replicas. The same batch must raise the store's format. Stores
// work together only if their lineages are equal, so a range's replicas get equal marks.
//
// It returns what the store's leaders are to give as Convert.Rebuilt.
func Adopt(e *mvcc.Engine, b *mvcc.Batch, lineage []uint64) (rebuilt int64, err error) {
	progress := map[string][]byte{}
	if err := e.ScanMeta([]byte{progressRecord}, func(key, value []byte) error {
		progress[string(key[1:])] = slices.Clone(value)
		return nil
	}); err != nil {
		return 0, err
	}
	var gaps []*oldpb.Gap
	err = e.ScanMeta([]byte{rangeStateRecord}, func(key, value []byte) error {
		state, remains := new(wire.RangeState), new(oldpb.Remains)
		if err := cmp.Or(decode(value, state), decode(progress[string(key[1:])], remains)); err != nil {
			return err
		}
		remains.Format, remains.Forfeited, remains.Era = Format, lastForfeit(lineage), oldpb.Era(len(lineage))
		state.Legacy, gaps = wire.Encode(remains), append(gaps, remains.Lost...)
		b.SetMeta(key, wire.Encode(state))
		return nil
	})
	return lastRebuild(lineage, gaps), err
}

// A lineage has an ID for each recovery. That of a forfeit is this bit and its time, and that of a rebuild is random.
const forfeitBit = 1 << 63

// unknownTime stands for that of a rebuild which has left no gap on the store.
const unknownTime = -1

// lastForfeit returns when "seam init --force" last gave up writes, or 0.
func lastForfeit(lineage []uint64) (at int64) {
	for _, id := range lineage {
		if id&forfeitBit != 0 {
			at = max(at, int64(id&^forfeitBit))
		}
	}
	return at
}

// lastRebuild returns when "seam range recover" last rebuilt a range, or 0.
func lastRebuild(lineage []uint64, gaps []*oldpb.Gap) (at int64) {
	var era uint64
	for i, id := range lineage {
		if id&forfeitBit == 0 {
			era, at = oldpb.Era(i+1), unknownTime
		}
	}
	for _, g := range gaps {
		if era != 0 && g.Generation >= era {
			at = max(at, g.Until)
		}
	}
	return at
}

// decode drops the fields that a message does not have.
func decode(data []byte, m proto.Message) error {
	return undecodable(proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(data, m))
}

func undecodable(err error) error {
	if err != nil {
		return fmt.Errorf("%w: in format %d: %w", mvcc.ErrCorrupt, Format, err)
	}
	return nil
}

// Apply applies an entry of writes to a marked range, and returns the range's next state.
func Apply(b *mvcc.Batch, data *eval.State, state rangestate.State, encoded []byte) (rangestate.State, error) {
	if state.Frozen != nil {
		return state, nil
	}
	old, remains, err := oldState(data, state)
	entry := new(oldpb.Writes)
	if err = cmp.Or(err, undecodable(entry.UnmarshalVT(encoded))); err != nil {
		return state, err
	}
	if err := oldeval.Apply(b, old, state.Range.Span(), entry); err != nil {
		return state, err
	}
	takeNumbers(data, old)
	data.Locks, err = opaque(old.Holds)
	old.GiveRemains(remains)
	return marked(state, wire.Encode(remains)), err
}

// withNumbers returns all of a state that the frozen code has too, but for its holds.
func withNumbers(data *eval.State) *oldeval.State {
	old := &oldeval.State{Tombstones: data.Tombstones, LateTombstones: data.LateTombstones, SizeStale: data.SizeStale}
	for present, earlier := range numbers(data, old) {
		*earlier = *present
	}
	return old
}

// takeNumbers is the reverse of withNumbers.
func takeNumbers(data *eval.State, old *oldeval.State) {
	for present, earlier := range numbers(data, old) {
		*present = *earlier
	}
	data.Tombstones, data.LateTombstones, data.SizeStale = old.Tombstones, old.LateTombstones, old.SizeStale
}

// oldState returns a marked range's state as the frozen code has it.
func oldState(data *eval.State, state rangestate.State) (_ *oldeval.State, _ *oldpb.Remains, err error) {
	old := withNumbers(data)
	old.Holds, _, err = oldholds.Decode(data.Locks.Encode(nil))
	remains := new(oldpb.Remains)
	err = cmp.Or(err, remains.UnmarshalVT(state.Legacy))
	old.TakeRemains(remains)
	return old, remains, undecodable(err)
}

// numbers pairs those that both formats have.
func numbers(s *eval.State, o *oldeval.State) map[*int64]*int64 {
	return map[*int64]*int64{
		&s.Closed: &o.Closed, &s.GCThreshold: &o.GCThreshold, &s.RecordsUntil: &o.RecordsUntil, &s.Handled: &o.Handled,
		&s.RequestThreshold: &o.RequestThreshold, &s.CallThreshold: &o.CallThreshold, &s.DatedThreshold: &o.DatedThreshold,
		&s.LiveBytes: &o.LiveBytes, &s.GarbageBytes: &o.GarbageBytes, &s.GarbageSince: &o.GarbageSince,
		&s.RequestsSince: &o.RequestsSince, &s.DatedSince: &o.DatedSince, &s.NamedBytes: &o.NamedBytes, &s.DatedBytes: &o.DatedBytes,
		&s.StoredBytes: &o.StoredBytes, &s.DeletedBytes: &o.DeletedBytes, &s.DeletedSince: &o.DeletedSince, &s.VacantAt: &o.VacantAt,
	}
}

func marked(state rangestate.State, mark []byte) rangestate.State {
	if !slices.Equal(state.Legacy, mark) {
		state = rangestate.State{RangeState: state.CloneVT()}
		state.Legacy = mark
	}
	return state
}

// Reach is [eval.Reach] for an entry of a marked range.
func Reach(closed int64, encoded []byte) (latest int64) {
	var entry oldpb.Writes
	_ = entry.UnmarshalVTUnsafe(encoded) // Apply will say so
	latest = max(closed, entry.Proposed, entry.Forfeit.GetUntil())
	for _, w := range entry.Writes {
		if latest = max(latest, w.Txn.LatestNamed()); w.Txn == nil {
			latest = max(latest, w.Born)
		}
	}
	return latest + int64(len(entry.Writes)) + oldpb.SkippedTimestamps
}

// Divide finishes one half of a marked range, which has all the holds of the whole.
func Divide(half rangestate.State, data *eval.State) (rangestate.State, error) {
	if half.Legacy == nil {
		return half, nil
	}
	s, remains, err := oldState(data, half)
	if err != nil {
		return half, err
	}
	span := half.Range.Span()
	s.Lost, s.Proofs, s.Traces = s.Lost.Within(span), s.Proofs.Clip(span), s.Traces.Clip(span)
	s.GiveRemains(remains)
	data.Locks, err = opaque(s.Holds.Clip(span))
	return marked(half, wire.Encode(remains)), err
}

// Join gives a merged range the marks of its halves, of which both or neither have one. Their data must be as it was before.
func Join(merged, left, right rangestate.State, leftData, rightData *eval.State) (rangestate.State, error) {
	if left.Legacy == nil && right.Legacy == nil {
		return merged, nil
	} else if left.Legacy == nil || right.Legacy == nil {
		return merged, undecodable(errors.New("only one half of a merge has been converted"))
	}
	s, remains, err := oldState(leftData, left)
	o, _, other := oldState(rightData, right)
	s.Lost, s.Proofs, s.Traces = s.Lost.Join(o.Lost...), s.Proofs.Join(o.Proofs...), s.Traces.Join(o.Traces...)
	s.GiveRemains(remains)
	return marked(merged, wire.Encode(remains)), cmp.Or(err, other)
}
