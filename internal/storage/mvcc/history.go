package mvcc

import (
	"bytes"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/storage/pointread"
)

// maxHistorySteps ends a page that has passed so many entries, however few it has taken.
const maxHistorySteps = 16 << 10

// Period is the times later than Since, and no later than Through. With a Since of 0 it
// stands for the state at Through, without the history that led there.
type Period struct{ Since, Through int64 }

// A History takes a page of changes. What it is given is valid only during the call.
type History interface {
	// Version is given a key's newest first. One that is not live is a deletion.
	Version(key []byte, v Version)
	// Record is given the wanted records that were stamped after the period began.
	Record(Record)
	// Full reports whether the page should end.
	Full() bool
}

// Wanted says which records come with the changes.
type Wanted byte

// The choices of records.
const (
	NoRecords Wanted = iota
	NamedRecords
	FleetingRecords
)

// wantedPrefixes has how their stored keys go on after the owner.
var wantedPrefixes = [...][]byte{
	NoRecords: {kindLast}, NamedRecords: {kindRequest}, FleetingRecords: append([]byte{kindAttempt}, FleetingRecordID.ID[:]...),
}

// PinChanges opens a view that can only give the Changes of one period, with some records. It may end before the span does.
//
// It skips the blocks that have nothing so new, and those that have nothing so old. But only the earlier versions show which keys
// a span delete found, so it reads the keys beneath those in full, and as a view of their own.
func (e *Engine) PinChanges(span keys.Span, tombstones Tombstones, p Period, records Wanted) (*View, error) {
	if p.Since == 0 {
		return e.PinForScan(span, tombstones)
	}
	switch deleted, found := tombstones.hull(span, p); {
	case found && bytes.Equal(deleted.Start, span.Start):
		return e.PinForScan(deleted, tombstones)
	case found:
		span.End = deleted.Start
	}
	if records == NamedRecords { // one may be stamped later than it committed
		return e.pin(span, tombstones, nil, pointread.Since(p.Since))
	}
	return e.pin(span, tombstones, nil, pointread.Since(p.Since), pointread.Through(p.Through))
}

// PinPrevious lets a view from PinChanges also say what they replaced. It must follow that within one pass of the gate.
// The view is closed if it fails.
func (v *View) PinPrevious() (err error) {
	if v.whole, err = v.e.Pin(v.span, v.tombstones); err != nil {
		v.Close()
	}
	return err
}

// Previous returns what a key held just before a change, or the zero Version. Its Value is valid until the next call.
func (v *View) Previous(key []byte, changed int64) (Version, error) {
	it, target := v.whole.it, appendVersionKey(nil, key, changed-1)
	if !it.SeekGE(target) || !bytes.HasPrefix(it.Key(), appendKey(nil, key, kindVersion)) {
		return Version{}, it.Error()
	}
	version, err := versionAt(it)
	return v.tombstones.visible(key, version, changed-1), err
}

// hull returns the least part of a span that has all which the period's tombstones cover of it.
func (t Tombstones) hull(span keys.Span, p Period) (hull keys.Span, found bool) {
	for _, x := range t.between(p.Since, p.Through) {
		part := x.span.Intersect(span)
		if part.Empty() {
			continue
		}
		if !found || bytes.Compare(part.Start, hull.Start) < 0 {
			hull.Start = part.Start
		}
		if !found || keys.CompareEnds(part.End, hull.End) > 0 {
			hull.End = part.End
		}
		found = true
	}
	return hull, found
}

// Changes gives a page of the view's changes, leaving out those of its first key that an earlier page had.
// It returns the key and the progress at which the next page begins. That key is the view's end if it has no more.
func (v *View) Changes(p Period, from *seampb.Progress, records Wanted, to History) (next []byte, _ *seampb.Progress, _ error) {
	w := historyWalk{cursor: v.cursor(), Period: p, tombstones: v.tombstones, records: records, to: to}
	w.enter(v.lower[:len(v.lower)-1])
	start := v.lower
	if len(from.GetRecord()) > 0 {
		start = appendRecordKey(nil, w.key, w.recordID(from.Record), from.Before-1)
	} else if from != nil {
		w.before = min(w.before, from.Before)
	}
	for ok, steps := w.it.SeekGE(start), 0; ok; steps++ {
		e, err := parseEntry(w.it.Key())
		if err != nil {
			return nil, nil, err
		}
		if !bytes.Equal(e.owner, w.owner) {
			w.enter(e.owner)
		}
		if (to.Full() || steps >= maxHistorySteps) && (e.kind == kindVersion || w.atWanted()) {
			return w.key, w.progress(e), nil
		}
		if ok, err = w.step(e); err != nil {
			return nil, nil, err
		}
	}
	return v.span.End, nil, w.it.Error()
}

type historyWalk struct {
	cursor
	Period
	tombstones Tombstones
	records    Wanted
	to         History

	// The rest is about the key that the walk has reached. Its changes from before on are done with.
	owner  []byte
	before int64
}

func (w *historyWalk) enter(owner []byte) {
	w.owner, w.key, w.before = append(w.owner[:0], owner...), appendUserKey(w.key[:0], owner), w.Through+1
}

// progress returns the place just before an entry, or nil if nothing of its key is behind that.
func (w *historyWalk) progress(e entry) *seampb.Progress {
	if e.kind != kindVersion {
		id := w.recordID(w.rest()[1:])
		return &seampb.Progress{Before: e.timestamp + 1, Record: id.ID[:]}
	} else if w.before <= w.Through {
		return &seampb.Progress{Before: w.before}
	}
	return nil
}

// rest is the stored key after its owner.
func (w *historyWalk) rest() []byte { return w.it.Key()[len(w.owner):] }

func (w *historyWalk) atWanted() bool { return bytes.HasPrefix(w.rest(), wantedPrefixes[w.records]) }

func (w *historyWalk) recordID(id []byte) RecordID {
	if w.records == FleetingRecords {
		return FleetingRecordID
	}
	return RecordID{NamedRecord, [recordIDSize]byte(id)}
}

// step takes the entry that the walk is on, and moves to the next that may matter.
func (w *historyWalk) step(e entry) (ok bool, err error) {
	switch {
	case e.kind == kindVersion && e.timestamp >= w.before:
		w.target = appendTimestamp(append(append(w.target[:0], w.owner...), kindVersion), w.before-1)
		return w.advance(), nil
	case e.kind == kindVersion:
		version, err := w.version(e)
		if err != nil {
			return false, err
		}
		if w.take(version); w.Since != 0 && version.Timestamp > w.Since {
			return w.it.Next(), nil
		}
	case w.atWanted():
		if e.timestamp > w.Since {
			r := Record{Key: w.key, ID: w.recordID(w.rest()[1:]), Timestamp: e.timestamp}
			if r.Data, err = w.it.ValueAndErr(); err != nil {
				return false, err
			}
			w.to.Record(r)
		}
		return w.it.Next(), nil
	}
	next := wantedPrefixes[w.records]
	if bytes.Compare(w.rest(), next) > 0 {
		next = wantedPrefixes[NoRecords]
	}
	w.target = append(append(w.target[:0], w.owner...), next...)
	return w.advance(), nil
}

// version reads no value from before the period. The view may show such a version though it is deleted, and its file gone.
func (w *historyWalk) version(e entry) (Version, error) {
	if e.timestamp <= w.Since {
		v, _, err := w.it.outline()
		return v, err
	}
	return versionAt(w.it)
}

// take gives out a version, after the deletion that a tombstone has made of it. Another
// replica may have that deletion as a version, and gives the same.
func (w *historyWalk) take(v Version) {
	deleted := w.tombstones.firstAfter(w.key, v.Timestamp)
	ended := v.Live() && deleted < w.before
	if ended && w.Since != 0 && deleted > w.Since {
		w.to.Version(w.key, Version{Timestamp: deleted, Nonce: NonceOfPlace(uint32(w.tombstones.latestOver(w.key, deleted).place))})
	}
	if w.Since == 0 && v.Live() && !ended || w.Since != 0 && v.Timestamp > w.Since {
		w.to.Version(w.key, v)
	}
	w.before = v.Timestamp
}
