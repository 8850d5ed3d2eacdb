package mvcc

import (
	"bytes"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/seamkv/seam/internal/base/keys"
)

// Digest hashes all that the view can still be asked for: each value that a read at or after
// the GC threshold can see, with the time at which it ends, and each record that has not expired.
// It does not depend on what has been collected, nor on whether keys were deleted one by one or
// by a tombstone. It has no use for GCOptions.Closed.
func (v *View) Digest(opts GCOptions) (sum uint64, err error) {
	for done := false; !done && err == nil; {
		sum, done, err = v.DigestStep(opts)
	}
	v.digest = digestPass{}
	return sum, err
}

type digestPass struct {
	next  []byte // the stored key to go on from
	sum   uint64
	lives lifetimes
}

// DigestStep takes the next step of a Digest, and returns that with the last.
func (v *View) DigestStep(opts GCOptions) (sum uint64, done bool, err error) {
	v.using.Lock()
	defer v.using.Unlock()
	var hashed []byte
	d := &v.digest
	d.lives.tombstones = v.tombstones
	for n, ok := 0, v.resume(d.next); ok; n, ok = n+1, v.it.Next() {
		if n == opts.MaxKeys && n > 0 {
			d.next = append(d.next[:0], v.it.Key()...)
			return 0, false, nil
		}
		e, err := parseEntry(v.it.Key())
		if err != nil {
			return 0, false, err
		}
		end := d.lives.end(e)
		if end <= opts.thresholdOf(e.kind) {
			continue
		}
		value, err := v.it.ValueAndErr()
		if err != nil {
			return 0, false, err
		}
		if isDeletion := e.kind == kindVersion && len(value) == nonceSize; !isDeletion {
			hashed = binary.LittleEndian.AppendUint64(append(hashed[:0], v.it.Key()...), uint64(end))
			d.sum += xxhash.Sum64(binary.LittleEndian.AppendUint64(hashed, xxhash.Sum64(value)))
		}
	}
	return d.sum, true, v.it.Error()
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

// DigestRequests hashes the records of request IDs in a span that are later than after, and no later than through.
func (v *View) DigestRequests(span keys.Span, after, through int64) (sum uint64, err error) {
	lower, upper := storedSpan(span)
	for ok := v.it.SeekGE(lower); ok && bytes.Compare(v.it.Key(), upper) < 0; ok = v.it.Next() {
		e, err := parseEntry(v.it.Key())
		if err != nil {
			return 0, err
		} else if e.kind != kindRequest || e.timestamp <= after || e.timestamp > through {
			continue
		}
		value, err := v.it.ValueAndErr()
		if err != nil {
			return 0, err
		}
		sum += xxhash.Sum64(binary.LittleEndian.AppendUint64(bytes.Clone(v.it.Key()), xxhash.Sum64(value)))
	}
	return sum, v.it.Error()
}
