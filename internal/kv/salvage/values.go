package salvage

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/eval"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// A lost value file takes keys from all over a store, so its losses are no spans. But the tables still have each one's timestamp,
// and a committed version is the same on every replica. So a source borrows those values, and is then as good as it was.
// A key that nobody can lend gets an older replica's value, or none, and its span is doubtful.

// mostLossy is how many spans the lost keys of a range are given. More become one, since each costs the restore two ranges.
const mostLossy = 16

func (v *Value) exact() bool { return v.Timestamp == v.LostAt }

func (v *Value) version() mvcc.Version {
	return mvcc.Version{Timestamp: v.Timestamp, Created: v.Created, Count: v.Count, Nonce: v.Nonce, Value: v.Value}
}

func (v *Value) set(to mvcc.Version) {
	v.Timestamp, v.Created, v.Count, v.Nonce, v.Value = to.Timestamp, to.Created, to.Count, to.Nonce, bytes.Clone(to.Value)
}

// within returns the part of a sorted list that is in a span.
func within(values []*Value, span keys.Span) []*Value {
	first, _ := slices.BinarySearchFunc(values, span.Start, func(v *Value, key []byte) int { return bytes.Compare(v.Key, key) })
	values = values[first:]
	if end := slices.IndexFunc(values, func(v *Value) bool { return !span.Contains(v.Key) }); end >= 0 {
		return values[:end]
	}
	return values
}

// borrowing reports whether others stand in for all the values that the source's store has lost in a span.
func (s *Source) borrowing(span keys.Span) bool {
	return slices.ContainsFunc(s.Borrows, func(h *Hole) bool { return h.Span().Covers(span) })
}

// lossyHoles returns spans that have all the keys for which nothing exact was lent.
func lossyHoles(values []*Value) (holes []*Hole) {
	for _, v := range values {
		if !v.exact() {
			holes = append(holes, &Hole{Start: v.Key, End: keys.Only(v.Key).End, Values: true})
		}
	}
	if len(holes) > mostLossy {
		return []*Hole{{Start: holes[0].Start, End: holes[len(holes)-1].End, Values: true}}
	}
	return holes
}

// borrow returns a store's losses in a span, each with the best that the other replicas have.
func (c carrier) borrow(store uint64, span *Hole) ([]*Value, error) {
	responses, err := c.stores.Examine([]*Request{c.request(store, &Request{Losses: span})})
	if err != nil {
		return nil, err
	}
	values := responses[0].Values
	for _, lender := range c.lenders() {
		if lender.Store == store || !lender.Span().Overlaps(span.Span()) {
			continue
		}
		wanted := slices.DeleteFunc(slices.Clone(within(values, lender.Span())), (*Value).exact)
		if len(wanted) == 0 {
			continue
		}
		lent, err := c.askLender(lender, wanted)
		if err != nil {
			return nil, err
		} else if len(lent) != len(wanted) {
			return nil, fmt.Errorf("store %d runs an earlier release, which cannot lend what store %d has lost: start it with this one", lender.Store, store)
		}
		for i, lent := range lent {
			if lent.Timestamp > wanted[i].Timestamp {
				wanted[i].set(lent.version())
			}
		}
	}
	return values, nil
}

// askLender returns what a source has for some lost values. If its own losses stop its log, it borrows those, but not its lenders in turn.
func (c carrier) askLender(lender *Source, wanted []*Value) ([]*Value, error) {
	mayBorrow := !c.forLender
	c.forLender, lender = true, proto.CloneOf(lender)
	for {
		responses, err := c.Examine([]*Request{c.request(lender.Store, &Request{Parts: []*Part{{Source: lender}}, Lost: wanted})})
		if err != nil {
			return nil, err
		} else if stuck := responses[0].Unreadable; mayBorrow && len(stuck) > 0 && stuck[0].Values {
			lender.Borrows = append(lender.Borrows, &Hole{Start: stuck[0].Start, End: stuck[0].End})
			continue
		}
		return responses[0].Values, nil
	}
}

// losses answers with the keys of a span whose newest values are lost.
func (d Disk) losses(span keys.Span) (*Response, error) {
	_, losses, err := d.Engine.Holes(span, d.IsDamage)
	response := &Response{}
	for _, l := range losses {
		if l.Newest {
			response.Values = append(response.Values, &Value{Key: l.Key, LostAt: l.Timestamp})
		}
	}
	return response, err
}

// lend answers with each key's last version up to the lost one. Of the tail it takes only what is committed, as far as that can be applied.
func (d Disk) lend(s *Source, lost, borrowed []*Value) (*Response, error) {
	applied := d.Engine.NewBatch()
	var closed int64
	var tombstones mvcc.Tombstones
	replayed, _, err := d.replay(s, borrowed, func(index uint64, entry *wire.Writes, data *eval.State) {
		if entry == nil || index <= s.Committed && exact(s.Recipes) {
			closed, tombstones = data.Closed, data.Tombstones
		}
	})
	response := &Response{}
	if stuck, ok := errors.AsType[*Stuck](err); ok && d.IsDamage(err) {
		response.Unreadable, err = d.stuck(s, stuck)
	}
	for _, v := range lost {
		if err != nil && !d.IsDamage(err) {
			break
		}
		var found mvcc.Version
		found, err = applied.Exactly(v.Key, v.LostAt)
		if d.IsDamage(err) || err == nil && found.Timestamp != v.LostAt {
			found, err = replayed.Get(v.Key, min(v.LostAt, closed), tombstones)
		}
		lent := &Value{}
		if err == nil && found.Live() {
			lent.set(found)
		}
		response.Values = append(response.Values, lent)
	}
	if err != nil && !d.IsDamage(err) {
		return nil, err
	}
	return response, nil
}

// replay is Replay in a new batch, which has the values that were lent, and afterwards goes round those that were not.
func (d Disk) replay(s *Source, values []*Value, visit Visitor) (*mvcc.Batch, *eval.State, error) {
	b := d.Engine.NewBatch()
	for _, span := range s.Borrows {
		for _, v := range within(values, span.Span()) {
			if v.exact() {
				b.Damage(v.Key, v.version())
			}
		}
	}
	data, err := d.Replay(b, s, visit)
	if s.Lossy {
		b.GoRoundLosses(s.Span())
	}
	return b, data, err
}

// replaceMissed gives each key of a span whose value is lost, or that the batch has missed, its stand-in or a deletion.
// Those have the closed timestamp, to come last. A key that ends with a blind write keeps that. It returns the stand-ins' own.
func replaceMissed(b *mvcc.Batch, span keys.Span, data *eval.State, values []*Value, blind blindWrites) (modified map[string]int64, _ error) {
	values, modified = within(values, span), map[string]int64{}
	for _, v := range values {
		if _, err := b.Get(v.Key, math.MaxInt64, data.Tombstones); err != nil { // which misses it, unless it was lent
			return nil, err
		}
	}
	for _, missed := range b.Missed() {
		key, last := []byte(missed), mvcc.Version{}
		if !span.Contains(key) {
			continue
		}
		present, err := b.Present(key, data.Tombstones)
		if err != nil {
			return nil, err
		}
		settled := blind.left(missed, present)
		if settled && present.Live() {
			continue
		}
		for _, v := range within(values, keys.Only(key)) {
			if !settled && v.Timestamp != 0 && !data.Tombstones.Hides(key, v.Timestamp) {
				last, modified[missed] = v.version(), v.Timestamp
			}
		}
		last.Timestamp = data.Closed
		b.Damage(key, last)
	}
	return modified, nil
}
