package eval

import (
	"bytes"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/txn/steps"
)

// A part that finds no lock should be a copy of one that has applied. Nothing else can write between its grant and its
// last timestamp, so the history shows whether it is (R26). Only the leader looks, and that changes nothing.

// auditParts lists in a reply the step's parts that the history does not bear out, once its entry's Unlocks have applied.
func (a *attempt) auditParts(reply *seampb.StepReply) error {
	if a.s.MissedAt != a.proposed.At {
		return nil
	}
	for p := range steps.Parts(a.w.Step.Parts) {
		if _, within := p.Clip(a.bounds); !within || len(p.Changes) == 0 {
			continue
		}
		named := steps.Part{Extent: p.Extent, Grant: p.Grant, Through: p.Through}
		switch applied, proven, err := a.hasApplied(p); {
		case err != nil:
			return err
		case !proven:
			reply.Unproven = steps.AppendPart(reply.Unproven, named)
		case !applied:
			reply.Lost = steps.AppendPart(reply.Lost, named)
		}
	}
	return nil
}

// hasApplied goes by a part's last change, since a part applies whole. Only a span's changes may be to different keys.
func (a *attempt) hasApplied(p steps.Part) (applied, proven bool, err error) {
	var last steps.Change
	for c := range p.Each() {
		if c.Timestamp <= max(a.s.GCThreshold, a.s.RequestThreshold) {
			continue
		} else if last = c; !p.IsSpan() {
			continue
		}
		if applied, err = a.shows(c); !applied || err != nil {
			return false, true, err
		}
	}
	if last.Kind == steps.Add {
		applied, err = a.s.HasAdd(a.b, p.Key, last.Timestamp, p.Grant)
	} else if last.Timestamp != 0 && !p.IsSpan() {
		applied, err = a.shows(last)
	}
	return applied && p.Through <= a.s.Closed, last.Timestamp != 0, err
}

// shows reports whether the range has, at a change's timestamp, what that leaves.
func (a *attempt) shows(c steps.Change) (bool, error) {
	switch {
	case c.Kind == steps.Record || c.Kind == steps.Generated:
		record, found, err := a.b.Record(c.Key, recordIDOf(c.Kind), c.Timestamp-1)
		return found && bytes.Equal(record, c.Value), err
	case c.IsSpan():
		return a.isEmptyAt(c.Extent, c.Timestamp)
	}
	v, err := a.b.Get(c.Key, c.Timestamp, a.s.Tombstones)
	if c.Kind == steps.Delete {
		return !v.Live(), err
	}
	return v.Live() && v.Timestamp == c.Timestamp && bytes.Equal(v.Value, c.Value), err
}

// searchedKeys is the most that one search of a span looks at. The next may then leap over a tombstone.
const searchedKeys = 2048

// isEmptyAt searches to the end. A delete that has applied left a tombstone or had few keys, so there is
// little to step over but what has been written since.
func (a *attempt) isEmptyAt(e steps.Extent, ts int64) (bool, error) {
	e, within := e.Clip(a.bounds)
	if !within {
		return true, nil
	}
	for {
		found, resume, err := a.b.FindsLive(e.Span(), a.s.Tombstones, ts, new(searchedKeys))
		if resume == nil || err != nil {
			return !found, err
		}
		e.Key = resume
	}
}
