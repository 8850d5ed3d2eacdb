package mvcc

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/seamkv/seam/api/seampb"
)

// Version is the state that one write gave a key. The zero Version is an absent
// key, and one with only a Timestamp and a Nonce is a deletion.
type Version struct {
	Timestamp int64
	// Created is the timestamp of the first version since the key was absent.
	Created int64
	// Count is the number of versions since then.
	Count int64
	// Nonce identifies the write, or is 0, or is a NonceOfPlace.
	Nonce uint64
	Value []byte
}

// placeMark begins the nonce that stands for a place. A random one is as unlikely to equal that as any other.
const placeMark = 0x9e3779b97f4a << 16

// NonceOfPlace is the nonce of what a step of an ordered transaction writes. A transaction has no other use for one.
func NonceOfPlace(place uint32) uint64 {
	if place == 0 {
		return 0
	}
	return placeMark ^ uint64(place)
}

// Place reverses NonceOfPlace, and is 0 for any other nonce.
func (v Version) Place() uint32 {
	const mostSteps = 1 << 10 // so that few random nonces pass for a pair
	place := uint32(v.Nonce ^ placeMark)
	if own, wipe := seampb.SplitPlace(place); v.Nonce == NonceOfPlace(place) && (wipe == 0 || v.Count == 1 && wipe < own && own <= mostSteps) {
		return place
	}
	return 0
}

// Live reports whether the key has a value.
func (v Version) Live() bool { return v.Count > 0 }

// Item returns a copy of v without a key, or nil unless v is live.
func (v Version) Item() *seampb.Item { return v.ItemIn(nil) }

// ItemIn is Item in the memory of room and of its value, unless that is nil.
func (v Version) ItemIn(room *seampb.Item) *seampb.Item {
	if !v.Live() {
		return nil
	} else if room == nil {
		room = new(seampb.Item)
	}
	if len(v.Value) == 0 || len(v.Value) > cap(room.Value) {
		room.Value = bytes.Clone(v.Value)
	} else {
		room.Value = append(room.Value[:0], v.Value...)
	}
	room.Modified, room.Created, room.Version = v.Timestamp, v.Created, v.Count
	return room
}

// lend has an item show a key and v, with no copy, and returns it.
func (v Version) lend(key []byte, item *seampb.Item) *seampb.Item {
	item.Key, item.Value = key, v.Value
	item.Modified, item.Created, item.Version = v.Timestamp, v.Created, v.Count
	return item
}

// LiveSize is what a key and its value add to a range's live bytes.
func LiveSize(key, value []byte) int64 { return int64(len(key) + len(value)) }

// GarbageSize is about what an old version or a record adds to a range's garbage.
func GarbageSize(key, value []byte) int64 {
	const overhead = 20 // the timestamp, the nonce and the framing
	return LiveSize(key, value) + overhead
}

const nonceSize = 8

// appendVersion appends all of v but its timestamp, which is in the stored key.
func appendVersion(dst []byte, v Version) []byte {
	dst = binary.LittleEndian.AppendUint64(dst, v.Nonce)
	if !v.Live() {
		return dst
	}
	dst = binary.AppendUvarint(dst, uint64(v.Count))
	dst = binary.AppendUvarint(dst, uint64(v.Timestamp-v.Created))
	return append(dst, v.Value...)
}

// decodeVersion returns a Version whose Value points into data.
func decodeVersion(ts int64, data []byte) (Version, error) {
	if len(data) == nonceSize {
		return Version{Timestamp: ts, Nonce: binary.LittleEndian.Uint64(data)}, nil
	}
	d := decoder{rest: data}
	v := Version{Timestamp: ts, Nonce: d.fixed64(), Count: d.number(), Created: ts - d.number()}
	if d.failed || !v.Live() {
		return Version{}, fmt.Errorf("%w: version at %d", ErrCorrupt, ts)
	}
	v.Value = d.rest
	return v, nil
}

func appendBytes(dst, b []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(b))), b...)
}

// decoder reads fields in turn. Once one is missing it has failed for good.
type decoder struct {
	rest   []byte
	failed bool
}

func (d *decoder) more() bool { return len(d.rest) > 0 }

func (d *decoder) fail() { d.rest, d.failed = nil, true }

func (d *decoder) fixed64() uint64 {
	if len(d.rest) < 8 {
		d.fail()
		return 0
	}
	n := binary.LittleEndian.Uint64(d.rest)
	d.rest = d.rest[8:]
	return n
}

// number reads a varint that is not negative.
func (d *decoder) number() int64 {
	n, size := binary.Uvarint(d.rest)
	if size <= 0 || int64(n) < 0 {
		d.fail()
		return 0
	}
	d.rest = d.rest[size:]
	return int64(n)
}

func (d *decoder) bytes() []byte {
	n := d.number()
	if n > int64(len(d.rest)) {
		d.fail()
		return nil
	}
	b := d.rest[:n:n]
	d.rest = d.rest[n:]
	return b
}
