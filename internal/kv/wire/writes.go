package wire

import (
	"errors"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/seamkv/seam/api/seampb"
)

// WritesDecoder decodes entries of writes into memory that it reuses, since two
// replicas in three decode every write only to apply it.
type WritesDecoder struct {
	entry Writes
	slab  []decodedWrite
}

type decodedWrite struct {
	write    seampb.Write
	mutation seampb.Mutation
}

// maxIdleSlab is the most writes whose room a decoder keeps.
const maxIdleSlab = 1024

var errMalformed = errors.New("malformed writes")

// Decode returns writes that alias data, and are valid until the next call.
func (d *WritesDecoder) Decode(data []byte) (*Writes, error) {
	clear(d.slab)
	d.slab, d.entry = d.slab[:0], Writes{Writes: d.entry.Writes[:0]}
	if cap(d.slab) > maxIdleSlab {
		d.slab, d.entry.Writes = nil, nil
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
	for i := range d.slab {
		s := &d.slab[i]
		s.write.Mutation = &s.mutation // the slab may have moved
		d.entry.Writes = append(d.entry.Writes, &s.write)
	}
	return &d.entry, nil
}

func (d *WritesDecoder) decodeField(field protowire.Number, kind protowire.Type, data []byte) error {
	const writesField = 2
	if field != writesField || kind != protowire.BytesType {
		return d.entry.UnmarshalVTUnsafe(data)
	}
	_, _, tag := protowire.ConsumeTag(data)
	body, _ := protowire.ConsumeBytes(data[tag:])
	d.slab = append(d.slab, decodedWrite{})
	s := &d.slab[len(d.slab)-1]
	s.write.Mutation = &s.mutation
	return s.write.UnmarshalVTUnsafe(body)
}
