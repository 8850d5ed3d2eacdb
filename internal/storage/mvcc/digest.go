package mvcc

import (
	"bytes"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
)

// Digest hashes all that the view can still be asked for: each value that a read at or after
// the GC threshold can see, with the time at which it ends, and each record that has not expired.
// It does not depend on what has been collected, nor on whether keys were deleted one by one or
// by a tombstone. Of the options it uses only the thresholds.
func (v *View) Digest(opts GCOptions) (sum uint64, err error) {
	var hashed []byte
	lives := lifetimes{tombstones: v.tombstones}
	for ok := v.it.First(); ok; ok = v.it.Next() {
		e, err := parseEntry(v.it.Key())
		if err != nil {
			return 0, err
		}
		end := lives.end(e)
		if end <= opts.thresholdOf(e.kind) {
			continue
		}
		value, err := v.it.ValueAndErr()
		if err != nil {
			return 0, err
		}
		if isDeletion := e.kind == kindVersion && len(value) == nonceSize; !isDeletion {
			hashed = binary.LittleEndian.AppendUint64(append(hashed[:0], v.it.Key()...), uint64(end))
			sum += xxhash.Sum64(binary.LittleEndian.AppendUint64(hashed, xxhash.Sum64(value)))
		}
	}
	return sum, v.it.Error()
}

// lifetimes is given a span's entries in order, and says until when each counts.
type lifetimes struct {
	tombstones Tombstones
	owner, key []byte
	newer      int64
}

// end returns when a version was replaced or deleted, or never. For a record it returns its own time.
func (l *lifetimes) end(e entry) (end int64) {
	if !bytes.Equal(e.owner, l.owner) {
		l.owner, l.key, l.newer = append(l.owner[:0], e.owner...), appendUserKey(l.key[:0], e.owner), never
	}
	if e.kind != kindVersion {
		return e.timestamp
	}
	end, l.newer = min(l.newer, l.tombstones.firstAfter(l.key, e.timestamp)), e.timestamp
	return end
}

// thresholdOf returns the time at or before which an entry of a kind is of no more use.
func (o *GCOptions) thresholdOf(kind byte) int64 {
	switch kind {
	case kindRequest:
		return o.RequestThreshold
	case kindDated:
		return o.DatedThreshold
	}
	return o.GCThreshold
}
