package salvage

import (
	"bytes"
	"maps"
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/eval"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
	"github.com/seamkv/seam/internal/txn/steps"
)

// A blind write is a put or a delete of one key that has no condition, or that a transaction has already decided on.
// What it leaves does not depend on what the key held, so it counts even if that cannot be read.

// blindWrites has the last of each key in a tail. A delete's is not live.
type blindWrites map[string]mvcc.Version

func (blind blindWrites) visit(entry *wire.Writes, data *eval.State) {
	for _, w := range entry.GetWrites() {
		switch m := w.Mutation; {
		case w.Step != nil && w.Step.Kind == seampb.SessionStep_EXCHANGE:
			blind.visitUnlocks(w.Step.Parts)
		case m == nil || len(m.Conditions) > 0 || m.Creates || m.Before != 0:
		case m.Kind == seampb.Mutation_PUT:
			blind[string(w.Key)] = mvcc.Version{Timestamp: data.Closed, Count: 1, Value: m.Value}
		case m.Kind == seampb.Mutation_DELETE:
			blind[string(w.Key)] = mvcc.Version{Timestamp: data.Closed}
		}
	}
}

func (blind blindWrites) visitUnlocks(parts []byte) {
	for p := range steps.Parts(parts) {
		for c := range p.Each() {
			switch {
			case c.Timestamp < blind[string(c.Key)].Timestamp: // an Unlock may be logged again
			case c.Kind == steps.Put:
				blind[string(c.Key)] = mvcc.Version{Timestamp: c.Timestamp, Count: 1, Value: c.Value}
			case c.Kind == steps.Delete && !c.IsSpan():
				blind[string(c.Key)] = mvcc.Version{Timestamp: c.Timestamp}
			}
		}
	}
}

// left reports whether a key is as its last blind write would leave it. It is not if that was refused, or another write followed.
func (blind blindWrites) left(key string, present mvcc.Version) bool {
	last, ok := blind[key]
	return ok && last.Live() == present.Live() && bytes.Equal(last.Value, present.Value)
}

// logged answers with the keys of a source that end with a blind write, or with none if its tail cannot be applied.
func (d Disk) logged(s *Source) (*Response, error) {
	b, blind, response := d.Engine.NewBatch(), blindWrites{}, &Response{}
	b.GoRound(keys.Span{})
	data, err := d.Replay(b, s, func(_ uint64, entry *wire.Writes, data *eval.State) { blind.visit(entry, data) })
	if d.IsDamage(err) {
		return response, nil
	} else if err != nil {
		return nil, err
	}
	for _, key := range slices.Sorted(maps.Keys(blind)) {
		v := &Value{Key: []byte(key), Timestamp: blind[key].Timestamp}
		if !s.Span().Contains(v.Key) {
			continue
		}
		present, err := b.Present(v.Key, data.Tombstones)
		if err != nil {
			return nil, err
		} else if !blind.left(key, present) {
			continue
		} else if present.Live() {
			v.set(present)
		}
		response.Values = append(response.Values, v)
	}
	return response, nil
}

// putLater gives a replica the logged values that are after the time which it has reached. As in replaceMissed, they come last, and modified gets their own times.
func putLater(b *mvcc.Batch, later []*Value, reached int64, data *eval.State, modified map[string]int64) error {
	for _, v := range later {
		if v.Timestamp <= reached {
			continue
		}
		present, err := b.Present(v.Key, data.Tombstones)
		if err != nil {
			return err
		}
		last := v.version()
		if last.Live() && present.Live() && last.Count <= present.Count { // the other has counted from nothing
			last.Created, last.Count = present.Created, present.Count+last.Count
		}
		last.Timestamp, modified[string(v.Key)] = data.Closed, v.Timestamp
		b.Damage(v.Key, last)
	}
	return nil
}
