// Package system is the system keyspace: the cluster's settings, its pins on history, and its audit trail.
//
// The records are no keys. They are part of the first range's replicated state, so no read or write of
// keys can reach them. A store goes by a Copy, which its node polls for, and no request waits for that.
//
// It is pure. Only this file runs when an entry is applied, and it knows nothing of what records mean.
package system

import (
	"bytes"
	"cmp"
	"path"
	"slices"
	"strings"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/version"
)

const (
	// MaxBytes bounds all the records together, since every change saves them all. Each kind has a bound of its own, and those add up to less.
	MaxBytes = 1 << 20
	// usualBytes is the bound of an update that names none, and the only one before version 5.
	usualBytes = 256 << 10
)

// Room is how much the records may take in a cluster of some version.
func Room(v version.Version) int {
	if v < version.Five {
		return usualBytes
	}
	return MaxBytes
}

// Records are in the order in which they were created. They are never modified.
type Records []*seampb.SystemRecord

func (r Records) index(key string) int {
	return slices.IndexFunc(r, func(record *seampb.SystemRecord) bool { return record.Key == key })
}

// Get returns nil if there is no such record.
func (r Records) Get(key string) []byte {
	if i := r.index(key); i >= 0 {
		return r[i].Value
	}
	return nil
}

// Under returns the records whose keys begin with one of the prefixes.
func (r Records) Under(prefixes ...string) (found Records) {
	for _, record := range r {
		if slices.ContainsFunc(prefixes, func(p string) bool { return strings.HasPrefix(record.Key, p) }) {
			found = append(found, record)
		}
	}
	return found
}

// Bytes is the size of the keys and values.
func (r Records) Bytes() (n int) {
	for _, record := range r {
		n += len(record.Key) + len(record.Value)
	}
	return n
}

// Apply returns the records after an update, and whether it changed any.
func (r Records) Apply(u *seampb.SystemUpdate) (_ Records, changed bool) {
	if u == nil || !r.Meets(u) {
		return r, false
	}
	next := r.with(u)
	if next.Bytes() > cmp.Or(int(u.MaxBytes), usualBytes) || slices.EqualFunc(r, next, (*seampb.SystemRecord).EqualVT) {
		return r, false
	}
	return next, true
}

// Meets reports whether the records are as an update expects them.
func (r Records) Meets(u *seampb.SystemUpdate) bool {
	return !slices.ContainsFunc(u.Puts, func(p *seampb.SystemUpdate_Put) bool {
		return p.Expected != nil && !bytes.Equal(r.Get(p.Key), p.Expected)
	})
}

// Overflows reports whether the records would outgrow some room by an update. r must be all of them.
func (r Records) Overflows(u *seampb.SystemUpdate, room int) bool { return r.with(u).Bytes() > room }

// WithAllRoom returns the update as a cluster of version 5 logs it. It may be nil.
func (r Records) WithAllRoom(u *seampb.SystemUpdate) *seampb.SystemUpdate {
	if u == nil || !r.Overflows(u, usualBytes) {
		return u
	}
	return &seampb.SystemUpdate{Puts: u.Puts, Trims: u.Trims, MaxBytes: MaxBytes}
}

func (r Records) with(u *seampb.SystemUpdate) Records {
	next, named := slices.Clone(r), map[string]bool{}
	for _, p := range u.Puts {
		next, named[p.Key] = next.put(p), true
	}
	for _, t := range u.Trims {
		next = next.trim(t, named)
	}
	return next
}

// Trimmed returns what some trims leave, of records of any size.
func (r Records) Trimmed(trims []*seampb.SystemUpdate_Trim) Records {
	return r.with(&seampb.SystemUpdate{Trims: trims})
}

// trim changes r in place. Keys that agree up to their last slash are a group, and the largest group gives up its oldest first.
func (r Records) trim(t *seampb.SystemUpdate_Trim, spared map[string]bool) Records {
	under := r.Under(t.Prefix)
	excess := under.Bytes() - int(t.MaxBytes)
	if excess <= 0 {
		return r
	}
	sizes, newer := map[string]int{}, map[*seampb.SystemRecord]int{}
	for _, record := range slices.Backward(under) {
		group, _ := path.Split(record.Key)
		newer[record] = sizes[group]
		sizes[group]++
	}
	slices.SortStableFunc(under, func(a, b *seampb.SystemRecord) int { return newer[b] - newer[a] })
	gone := map[*seampb.SystemRecord]bool{}
	for _, record := range under {
		if excess > 0 && !spared[record.Key] {
			gone[record], excess = true, excess-Records{record}.Bytes()
		}
	}
	return slices.DeleteFunc(r, func(record *seampb.SystemRecord) bool { return gone[record] })
}

// put changes r in place. It copies the key and the value, which may be part of a large buffer.
func (r Records) put(p *seampb.SystemUpdate_Put) Records {
	record := &seampb.SystemRecord{Key: strings.Clone(p.Key), Value: bytes.Clone(p.Value)}
	switch i := r.index(p.Key); {
	case i < 0 && len(p.Value) > 0:
		return append(r, record)
	case i < 0, p.IfAbsent:
	case len(p.Value) == 0:
		return slices.Delete(r, i, i+1)
	default:
		r[i] = record
	}
	return r
}

// Replace returns the put that gives a record a value, provided that it is still as r has it.
func (r Records) Replace(key string, value []byte) *seampb.SystemUpdate_Put {
	return &seampb.SystemUpdate_Put{Key: key, Value: value, Expected: append([]byte{}, r.Get(key)...)}
}
