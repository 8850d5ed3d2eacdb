package wire

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"iter"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/seamkv/seam/internal/kv/arena"
)

// Entries carry their proposer's checksum. Those of the network and the log are taken anew at each
// hop, so they would vouch for an entry that was damaged in between.
const (
	checksumTag = 15<<3 | byte(protowire.Fixed32Type)
	// ChecksumSize is what one adds.
	ChecksumSize = 1 + 4
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// EncodeChecked is EncodeAfter, and adds the checksum. Writes have a field for it.
func EncodeChecked(tag byte, m Encodable) []byte { return EncodeCheckedIn(nil, tag, m) }

// EncodeCheckedIn is EncodeChecked in the place of an earlier result.
func EncodeCheckedIn(memory []byte, tag byte, m Encodable) []byte {
	data := encode(memory, 1, m, ChecksumSize)
	data[0] = tag
	return binary.LittleEndian.AppendUint32(append(data, checksumTag), crc32.Checksum(data[1:], castagnoli))
}

// Intact reports whether what EncodeChecked made, without its tag, is still as it was.
func Intact(data []byte) bool {
	end := len(data) - ChecksumSize
	return end >= 0 && data[end] == checksumTag && crc32.Checksum(data[:end], castagnoli) == binary.LittleEndian.Uint32(data[end+1:])
}

// Altered is the opposite of Intact, for what still ends like a checksum.
func Altered(data []byte) bool {
	return len(data) >= ChecksumSize && data[len(data)-ChecksumSize] == checksumTag && !Intact(data)
}

// writesField is Writes.writes, and keyField is Write.key.
const writesField, keyField = 2, 1

// FirstKeys yields the keys of the first few of some encoded writes, as a hint. It checks nothing.
func FirstKeys(data []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for rest, fields := data, 32; len(rest) > 0 && fields > 0; fields-- {
			_, _, n := protowire.ConsumeField(rest)
			if key := leadingBytes(leadingBytes(rest, writesField), keyField); n < 0 || key != nil && !yield(key) {
				return
			}
			rest = rest[n:]
		}
	}
}

// leadingBytes returns the field with which a message begins, if it has that number.
func leadingBytes(data []byte, field byte) (value []byte) {
	if len(data) > 0 && data[0] == field<<3|byte(protowire.BytesType) {
		value, _ = protowire.ConsumeBytes(data[1:])
	}
	return value
}

// WritesDecoder decodes entries of writes into memory that it reuses, since two
// replicas in three decode every write only to apply it.
type WritesDecoder struct {
	entry Writes
	// The first of rooms are those of the entry's writes.
	rooms []*arena.Write
}

// maxIdleRooms is the most writes whose room a decoder keeps.
const maxIdleRooms = 1024

var errMalformed = errors.New("malformed writes")

// Decode returns writes that alias data, and are valid until the next call.
func (d *WritesDecoder) Decode(data []byte) (*Writes, error) {
	for _, w := range d.rooms[:len(d.entry.Writes)] {
		*w = arena.Write{}
	}
	if d.entry = (Writes{Writes: d.entry.Writes[:0]}); len(d.rooms) > maxIdleRooms {
		d.rooms, d.entry.Writes = nil, nil
	}
	for len(data) > 0 {
		field, kind, n := protowire.ConsumeField(data)
		if n < 0 {
			return nil, errMalformed
		}
		if err := d.decodeField(field, kind, data[:n]); err != nil {
			return nil, err
		}
		data = data[n:]
	}
	if len(d.entry.unknownFields) > 0 {
		return nil, errors.New("the entry has fields that this version of Seam does not know")
	}
	return &d.entry, nil
}

func (d *WritesDecoder) decodeField(field protowire.Number, kind protowire.Type, data []byte) error {
	if field != writesField || kind != protowire.BytesType {
		return d.entry.UnmarshalVTUnsafe(data)
	}
	_, _, tag := protowire.ConsumeTag(data)
	body, _ := protowire.ConsumeBytes(data[tag:])
	if len(d.rooms) == len(d.entry.Writes) {
		d.rooms = append(d.rooms, new(arena.Write))
	}
	w := d.rooms[len(d.entry.Writes)]
	d.entry.Writes = append(d.entry.Writes, &w.Write)
	return w.Decode(body)
}

// Plain reports whether writes are the last that were decoded, and all of a kind that could lie in an arena. A store keeps no bytes of those.
func (d *WritesDecoder) Plain(writes *Writes) bool {
	return writes == &d.entry && !slices.ContainsFunc(d.rooms[:len(d.entry.Writes)], func(w *arena.Write) bool { return !w.Plain() })
}
