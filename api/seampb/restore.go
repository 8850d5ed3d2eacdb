package seampb

import (
	"errors"

	"github.com/seamkv/seam/internal/base/keys"
)

// ErrEnded stops a store that a salvage has just ended, and is its answer to every request once it is opened again.
var ErrEnded = errors.New(`the cluster was ended by "seam salvage": use the one that is restored from its files`)

// RecordIDSize is the length of a RequestRecord's ID.
const RecordIDSize = 16

// Loadable reports whether some write could have left the version.
func (i *Item) Loadable() bool {
	return len(i.GetKey()) > 0 && len(i.Key) <= keys.MaxKeySize && len(i.Value) <= keys.MaxValueSize &&
		i.Version > 0 && 0 < i.Created && i.Created <= i.Modified
}

// Loadable reports whether some write could have left the record. That of a span delete may have an empty key.
func (r *RequestRecord) Loadable() bool {
	return len(r.GetId()) == RecordIDSize && r.Timestamp > 0 && len(r.Data) > 0
}

// MaxReportSize bounds a RestoreStep's report.
const MaxReportSize = 256 << 10

// Span returns the range's keys.
func (s *RestoreStatus) Span() keys.Span { return keys.Span{Start: s.Start, End: s.End} }

// Phase returns the range's.
func (s *RestoreStatus) Phase() Restoration_Phase { return s.GetRestoration().GetPhase() }

// Closed reports whether a range refuses applications in the phase.
func (p Restoration_Phase) Closed() bool { return p != Restoration_NONE && p != Restoration_OPEN }

// Loading reports whether a range takes loads.
func (r *Restoration) Loading() bool { return r.GetPhase() == Restoration_LOADING || r.GetStandby() }

// IsDeletion reports whether the version is one that a standby can take as such.
func (i *Item) IsDeletion() bool {
	return len(i.GetKey()) > 0 && len(i.Key) <= keys.MaxKeySize && len(i.Value) == 0 && i.Version == 0 && i.Modified > 0
}

// Follows reports whether there is a standby whose times may still change.
func (s *Standby) Follows() bool { return s != nil && s.State == Standby_FOLLOWING }

// At reports whether two records, which may be nil, are at the same point of the protocol.
func (s *Standby) At(o *Standby) bool {
	return s.GetState() == o.GetState() && s.GetThrough() == o.GetThrough() && s.GetAim() == o.GetAim() && s.GetCompared() == o.GetCompared()
}

// Closed reports whether there is a standby that some range may not have opened.
func (s *Standby) Closed() bool { return s != nil && s.State != Standby_OPENED }
