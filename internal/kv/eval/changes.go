package eval

import (
	"bytes"
	"cmp"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/storage/mvcc"
	"github.com/seamkv/seam/internal/txn/steps"
)

// The changes of a span are read from its history, through the gate (R41). A reader keeps only a key and
// two timestamps, so splits, merges, snapshots and elections mean no more to it than to a scan.

// Recall is how far back a range remembers request IDs, and has served only what is right. See State.
type Recall struct{ RequestThreshold, CallThreshold, DatedThreshold, Doubt, Intact, Suspect int64 }

// Recall returns the range's.
func (s *State) Recall() Recall {
	return Recall{s.RequestThreshold, s.CallThreshold, s.DatedThreshold, s.Doubt, s.Intact, s.Suspect}
}

// PeriodOf returns the times that a read of CHANGES asks for.
func PeriodOf(read *seampb.Read) mvcc.Period {
	return mvcc.Period{Since: read.Changes.Since, Through: read.Timestamp}
}

// WantedBy returns the records that a read of CHANGES asks for.
func WantedBy(read *seampb.Read) mvcc.Wanted {
	if read.Changes.Records {
		return mvcc.NamedRecords
	} else if read.Changes.Fleeting && read.Changes.Since != 0 {
		return mvcc.FleetingRecords
	}
	return mvcc.NoRecords
}

// Changes answers a read of CHANGES with one page. The view is from mvcc.Engine.PinChanges.
func Changes(v *mvcc.View, bounds keys.Span, recall Recall, read *seampb.Read, out *seampb.Response) error {
	p := changesPage{period: PeriodOf(read), room: roomFor(read), Changes: &seampb.Changes{
		RequestThreshold: recall.RequestThreshold, CallThreshold: recall.CallThreshold, DatedThreshold: recall.DatedThreshold,
		Doubt: recall.Doubt, Intact: recall.Intact, Suspect: recall.Suspect,
	}}
	if read.Changes.Previous {
		p.earlier = v
	}
	next, progress, err := v.Changes(p.period, read.Changes.Progress, WantedBy(read), &p)
	if !read.Changes.Records { // a backup compares its replicas' pages
		p.Steps = uint32(v.Steps())
	}
	if p.More = progress != nil || keys.CompareEnds(next, read.End) < 0; p.More {
		p.Next, p.Progress, p.RangeEnds = bytes.Clone(next), progress, progress == nil && bytes.Equal(next, bounds.End)
	}
	out.Changes = p.Changes
	return cmp.Or(err, p.err)
}

type changesPage struct {
	*seampb.Changes
	period mvcc.Period
	room   int
	kept   itemArena
	err    error
	// earlier is nil unless previous values are wanted.
	earlier *mvcc.View
}

func (p *changesPage) Full() bool { return p.room <= 0 }

func (p *changesPage) Version(key []byte, v mvcc.Version) { p.add(key, v, v.Place()) }

func (p *changesPage) add(key []byte, v mvcc.Version, place uint32) {
	if place != 0 && p.period.Since != 0 {
		p.Places = append(append(p.Places, make([]uint32, len(p.Versions)-len(p.Places))...), place)
	}
	p.Versions = append(p.Versions, p.kept.clone(&seampb.Item{Key: key, Value: v.Value, Modified: v.Timestamp, Created: v.Created, Version: v.Count}))
	p.room -= len(key) + len(v.Value) + itemOverhead
	if p.earlier != nil {
		was, err := p.earlier.Previous(key, v.Timestamp)
		p.Previous, p.err = append(p.Previous, cmp.Or(was.Item(), new(seampb.Item))), cmp.Or(p.err, err)
		p.room -= len(was.Value) + itemOverhead
	}
}

func (p *changesPage) Record(r mvcc.Record) {
	if r.ID != mvcc.FleetingRecordID {
		p.addRequest(r)
	} else if r.Timestamp <= p.period.Through {
		p.addFleeting(r)
	}
}

func (p *changesPage) addFleeting(r mvcc.Record) {
	var list seampb.Changes
	if err := list.UnmarshalVT(r.Data); err != nil || len(list.Places) != len(list.Versions) {
		p.err = cmp.Or(p.err, mvcc.ErrCorrupt)
		return
	}
	for i, v := range list.Versions {
		p.add(r.Key, mvcc.Version{Timestamp: r.Timestamp, Created: v.Created, Count: v.Version, Value: v.Value}, list.Places[i])
	}
}

// addRequest goes by when the request committed. Its stamp can be later, and a copy
// that was cut by that would have a payment without the record that keeps it from being made again.
func (p *changesPage) addRequest(r mvcc.Record) {
	committed, err := committedAt(r)
	if p.err = cmp.Or(p.err, err); r.Timestamp <= p.RequestThreshold || committed > p.period.Through || committed != 0 && committed <= p.period.Since {
		return
	}
	p.Records = append(p.Records, &seampb.RequestRecord{
		Key: p.kept.copy(r.Key), Id: p.kept.copy(r.ID.ID[:]), Timestamp: r.Timestamp, Data: p.kept.copy(r.Data), Committed: committed,
	})
	p.room -= len(r.Key) + len(r.ID.ID) + len(r.Data) + itemOverhead
}

// committedAt returns 0 for a record that vouches for no write, and so does no harm by being known too early.
func committedAt(r mvcc.Record) (int64, error) {
	if steps.IsUnknown(r.Data) {
		return 0, nil
	}
	if r.ID == TransactionRecordID {
		status, err := statusOfTransaction(r.Data, nil)
		return status.GetTimestamp(), err
	}
	var answer seampb.Response
	err := openRecord(r.Data, &answer)
	return answer.Timestamp, err
}

func validateChanges(r *seampb.Read) *seampb.Error {
	switch q := r.Changes; {
	case q == nil || r.Shape != seampb.Read_CHANGES && r.Shape != seampb.Read_IDLE || r.Mode != seampb.Read_AT && !q.Standby || r.Relay || r.Fix != nil || r.IfUnchanged:
		return invalid("a read of changes has their shape, a query and a timestamp, and no other option")
	case q.Standby && (r.Shape != seampb.Read_CHANGES || r.Mode != seampb.Read_CURRENT || !q.Records || q.Since != 0):
		return invalid("a read of what a standby has loaded is current, and asks for all keys and records")
	case q.Since < 0 || q.Since > r.Timestamp || r.Timestamp > maxBorn:
		return invalid("the changes since %d and through %d are those of no period", q.Since, r.Timestamp)
	case q.Previous && q.Since == 0:
		return invalid("only the changes since some time have previous values")
	case q.Progress != nil && (q.Progress.Before <= 0 || len(q.Progress.Record) != 0 && len(q.Progress.Record) != seampb.RecordIDSize):
		return invalid("the progress is none that a page has given")
	}
	return validateSpan(r.Key, r.End)
}
