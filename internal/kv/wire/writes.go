package wire

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"iter"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/seamkv/seam/internal/base/protofield"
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

// writesTag is that of Writes.writes, and keyTag that of Write.key.
const writesTag, keyTag = 2*pb.Number + pb.Bytes, 1*pb.Number + pb.Bytes

// FirstKeys yields the keys of the first few of some encoded writes, as a hint. It checks nothing.
func FirstKeys(data []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for rest, fields := data, 32; len(rest) > 0 && fields > 0; fields-- {
			var tag uint64
			var write []byte
			if tag, _, write, rest = pb.Cut(rest); tag != writesTag {
				continue
			} else if tag, _, key, _ := pb.Cut(write); tag == keyTag && !yield(key) {
				return
			}
		}
	}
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
		var err error
		if tag, _, body, rest := pb.Cut(data); tag == writesTag {
			err, data = d.decodeWrite(body), rest
		} else if _, _, n := protowire.ConsumeField(data); n >= 0 {
			err, data = d.entry.UnmarshalVTUnsafe(data[:n]), data[n:]
		} else {
			err = errMalformed
		}
		if err != nil {
			return nil, err
		}
	}
	if len(d.entry.unknownFields) > 0 {
		return nil, errors.New("the entry has fields that this version of Seam does not know")
	}
	return &d.entry, nil
}

func (d *WritesDecoder) decodeWrite(body []byte) error {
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
