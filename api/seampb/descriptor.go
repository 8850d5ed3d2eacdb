// Package seampb defines Seam's public gRPC API. Most programs should use the
// client package instead.
package seampb

import "github.com/seamkv/seam/internal/keys"

// Span returns the keys that the range holds.
func (d *Descriptor) Span() keys.Span { return keys.Span{Start: d.Start, End: d.End} }

// OnStore returns the member on a store, or nil.
func (d *Descriptor) OnStore(store uint64) *Member {
	for _, m := range d.GetMembers() {
		if m.Store == store {
			return m
		}
	}
	return nil
}

// Replica returns the member with a replica ID, or nil.
func (d *Descriptor) Replica(id uint64) *Member {
	for _, m := range d.GetMembers() {
		if m.Replica == id {
			return m
		}
	}
	return nil
}

// Key returns the key that decides which range a request goes to.
func (r *Request) Key() []byte {
	switch {
	case r.Write != nil:
		return r.Write.Key
	case r.Read != nil:
		return r.Read.Key
	}
	return r.RangeOp.GetKey()
}

// HasUnknownFields reports whether any part of the write was decoded with fields
// that this version does not know.
func (w *Write) HasUnknownFields() bool {
	unknown := len(w.unknownFields)
	for m := w.Mutation; m != nil; m = m.Otherwise {
		unknown += len(m.unknownFields)
		for _, c := range m.Conditions {
			if c != nil {
				unknown += len(c.unknownFields)
			}
		}
	}
	return unknown > 0
}
