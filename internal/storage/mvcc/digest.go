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
	var owner, key, hashed []byte
	newer := int64(never)
	for ok := v.it.First(); ok; ok = v.it.Next() {
		e, err := parseEntry(v.it.Key())
		if err != nil {
			return 0, err
		}
		if !bytes.Equal(e.owner, owner) {
			owner, key, newer = append(owner[:0], e.owner...), appendUserKey(key[:0], e.owner), never
		}
		end := e.timestamp
		if e.kind == kindVersion {
			end, newer = min(newer, v.tombstones.firstAfter(key, e.timestamp)), e.timestamp
		}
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
