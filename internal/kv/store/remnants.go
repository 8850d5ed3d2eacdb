package store

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/raftgroup"
	"github.com/seamkv/seam/internal/kv/replica"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// answerCustody answers only if this store's copy of the keys makes the asker's remnant needless.
func (w *worker) answerCustody(from raftgroup.Sender, rangeID uint64, q *wire.Custody) {
	s := w.store
	if s.Damaged() || s.Stalled() {
		return
	}
	if s.supersedes(keys.Span{Start: q.Start, End: q.End}, q.Generation) {
		answer := q.CloneVT()
		if r := w.Local(rangeID); r != nil {
			answer.Sources = r.SourcesFor(q)
		}
		w.Answer(from, s.env.Control(rangeID, &wire.Control{CustodyAnswer: answer}))
	}
}

func (s *Store) supersedes(span keys.Span, generation uint64) bool {
	for !span.Empty() {
		r := s.index.holder(span.Start)
		if r == nil {
			return false
		}
		v := r.View()
		if !r.Supersedes(v, generation) || !v.Span().Contains(span.Start) {
			return false
		}
		if v.Span().Covers(span) {
			return true
		}
		span.Start = v.Span().End
	}
	return false
}

func (s *Store) takeCustody(answer *wire.Custody) {
	if r := s.index.get(answer.Range); r != nil {
		s.workerOf(answer.Range).Post(func() { r.TakeCustody(answer) })
	}
}

// remnants is the keeper as replica.Remnants.
type remnants struct{ keeper }

func (k remnants) Keep(of *seampb.ReplicaInfo, replica uint64, data *mvcc.View, state []byte) (string, error) {
	d := of.Route.Range
	h := DivergedHeader{Range: d.Id, Start: d.Start, End: d.End, At: of.Closed, Generation: d.Generation}
	if !of.Diverged && !of.Disputed {
		h.Complete = of.Complete
	}
	return k.write(h, replica, data, state)
}

func (k remnants) Load(file string, span keys.Span) (found replica.Restoration, _ error) {
	err := k.read(k.fs.PathBase(file), func(h DivergedHeader, lines *json.Decoder) error {
		if h.Complete == 0 || !(keys.Span{Start: h.Start, End: h.End}).Covers(span) {
			return fmt.Errorf("it is no remnant of %v", span)
		}
		for sum := h.sum(); ; {
			var line divergedItem
			if err := lines.Decode(&line); err != nil {
				return err
			}
			switch sum = line.sum(sum); {
			case sum != line.Sum:
				return errors.New("it is damaged")
			case line.Modified == 0:
				found.State = line.Value
				return nil
			case !span.Contains(line.Key):
			case line.Record != nil:
				found.Records = append(found.Records, mvcc.Record{Key: line.Key, ID: *line.Record, Timestamp: line.Modified, Data: line.Value})
			default:
				found.Items = append(found.Items, &seampb.Item{Key: line.Key, Value: line.Value, Modified: line.Modified, Created: line.Created, Version: line.Version})
			}
		}
	})
	return found, err
}

func (k keeper) read(name string, rest func(DivergedHeader, *json.Decoder) error) error {
	path := k.fs.PathJoin(k.dir, name)
	f, err := k.fs.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	var h DivergedHeader
	lines := json.NewDecoder(f)
	if err = lines.Decode(&h); err == nil {
		err = rest(h, lines)
	}
	if err != nil {
		return fmt.Errorf("reading %s: %w", path, err)
	}
	return nil
}

// Remnants lists the copies that a recovery may use. It leaves out those whose first line cannot be read.
func (s *Store) Remnants() (list []*seampb.Remnant, _ error) {
	names, err := s.keeper.fs.List(s.keeper.dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, name := range slices.Sorted(slices.Values(names)) {
		if !strings.HasSuffix(name, DivergedSuffix) {
			continue
		}
		_ = s.keeper.read(name, func(h DivergedHeader, _ *json.Decoder) error {
			if d := (&seampb.Descriptor{Id: h.Range, Start: h.Start, End: h.End, Generation: h.Generation}); h.Complete != 0 {
				list = append(list, &seampb.Remnant{File: name, Of: &seampb.ReplicaInfo{Route: &seampb.Route{Range: d}, Closed: h.At, Complete: h.Complete}})
			}
			return nil
		})
	}
	return list, nil
}
