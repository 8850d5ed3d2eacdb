package eval

import (
	"bytes"
	"errors"
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// A load is the one write that lands beneath the closed timestamp. Its range serves no
// read until its GC threshold has passed every load (R39).

// Occupied reports whether a range holds anything that Clear must not drop.
func (s *State) Occupied(b *mvcc.Batch, bounds keys.Span) (occupied bool, err error) {
	if s.Locks.Locked() {
		return true, nil
	}
	err = b.Scan(bounds, s.Tombstones, func([]byte, mvcc.Version) bool {
		occupied = true
		return false
	})
	return occupied, err
}

// Clear drops the history and the records of a range that is not occupied, since
// they would hide older ones that are loaded. A collection puts the sizes right.
func (s *State) Clear(b *mvcc.Batch, bounds keys.Span) error {
	s.Tombstones, s.SizeStale = mvcc.Tombstones{}, s.SizeStale || s.StoredBytes > 0
	return b.Clear(bounds)
}

func (a *attempt) load(out *seampb.Response) error {
	for _, v := range a.w.Load.Versions {
		if err := a.loadVersion(v); err != nil {
			return err
		}
	}
	for _, r := range a.w.Load.Records {
		if err := a.loadRecord(r); err != nil {
			return err
		}
	}
	resume, err := a.sweep()
	if out != nil {
		out.Resume = bytes.Clone(resume)
	}
	return err
}

func (a *attempt) loadVersion(v *seampb.Item) error {
	if !a.bounds.Contains(v.Key) {
		return nil
	} else if a.w.Load.Through != 0 {
		return a.loadChange(v)
	}
	if a.proposed.Strict { // or the key's next write could be out of order, whatever the restore says is its latest time
		a.s.Closed = max(a.s.Closed, v.Modified)
	}
	err := a.b.Put(v.Key, mvcc.Version{Timestamp: v.Modified, Created: v.Created, Count: v.Version, Value: v.Value})
	if errors.Is(err, mvcc.ErrOutOfOrder) { // a repeat
		return nil
	}
	a.s.LiveBytes += mvcc.LiveSize(v.Key, v.Value)
	return err
}

func (a *attempt) loadRecord(r *seampb.RequestRecord) error {
	if !a.bounds.Contains(r.Key) {
		return nil
	}
	record := loadedRecord(r)
	_, repeat, err := a.b.Record(r.Key, record.ID, r.Timestamp-1)
	if err == nil && !repeat {
		a.s.putRecord(a.b, record)
	}
	return err
}

const whyUnloadable = "the load holds something that no write could have left"

func validateLoad(l *seampb.Load) *seampb.Error {
	fits := (*seampb.Item).Loadable
	if l.Through != 0 {
		fits = func(v *seampb.Item) bool { return (v.Loadable() || v.IsDeletion()) && v.Modified <= l.Through }
	}
	if l.Through < 0 || l.Through > maxBorn || l.Sweep && l.Through == 0 ||
		slices.ContainsFunc(l.Versions, func(v *seampb.Item) bool { return !fits(v) }) ||
		slices.ContainsFunc(l.Records, func(r *seampb.RequestRecord) bool { return !r.Loadable() }) {
		return invalid(whyUnloadable)
	}
	return nil
}

// validateLoaded refuses what could be loaded, and would then fail whichever store next used it.
func validateLoaded(l *seampb.Load) *seampb.Error {
	if slices.ContainsFunc(l.Versions, func(v *seampb.Item) bool { return max(v.Modified, v.Version) > maxBorn }) {
		return invalid(whyUnloadable)
	}
	for _, r := range l.Records {
		if _, err := committedAt(loadedRecord(r)); err != nil || r.Timestamp > maxBorn {
			return invalid(whyUnloadable)
		}
	}
	return nil
}

func loadedRecord(r *seampb.RequestRecord) mvcc.Record {
	return mvcc.Record{Key: r.Key, ID: mvcc.RecordID{Kind: mvcc.NamedRecord, ID: [seampb.RecordIDSize]byte(r.Id)}, Timestamp: r.Timestamp, Data: r.Data}
}

func validateRestoreStep(op *seampb.RangeOp) *seampb.Error {
	switch s := op.Restore; {
	case s == nil:
	case s.Phase < seampb.Restoration_NONE || s.Phase > seampb.Restoration_OPEN:
		return invalid("unknown phase of a restore %d", s.Phase)
	case max(s.Latest, s.RequestThreshold, s.CallThreshold, s.DatedThreshold, s.Doubt, s.Through) > maxBorn, s.Through < 0:
		return invalid("the backup has a time that is no timestamp")
	case len(s.Report) > seampb.MaxReportSize:
		return invalid("the report has %d bytes; the limit is %d", len(s.Report), seampb.MaxReportSize)
	}
	return validateSpan(op.Key, op.Boundary)
}
