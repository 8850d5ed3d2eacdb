package rpc

import (
	"bytes"
	"encoding/binary"

	"golang.org/x/net/http2/hpack"
)

const (
	// fieldOverhead is what HPACK charges for a field beyond its name and value.
	fieldOverhead = 32
	tableFields   = tableSize / fieldOverhead
)

// staticFields is HPACK's static table, whose indexes begin at 1.
var staticFields = func() (fields []field) {
	for index := byte(1); ; index++ {
		known, err := hpack.NewDecoder(0, nil).DecodeFull([]byte{0x80 | index})
		if err != nil {
			return fields
		}
		fields = append(fields, nameOf([]byte(known[0].Name)).with([]byte(known[0].Value)))
	}
}()

// decoder reads HPACK (RFC 7541). Its table holds what fields mean and not their text,
// so a usual call allocates nothing. gRPC's clients add each call's timeout to the
// table, and with a general decoder that was a third of an overloaded reader's work.
type decoder struct {
	table       [tableFields]field // a ring
	added, kept uint
	size, limit int

	rest     []byte // of the block
	broken   bool
	unpacked bytes.Buffer
}

// decode takes a whole block. After a failure the table is of no more use.
func (d *decoder) decode(block []byte, req *request) (ok bool) {
	begun := false
	for d.rest = block; len(d.rest) > 0 && !d.broken; {
		switch first := d.rest[0]; {
		case first&0x80 != 0:
			req.take(d.at(d.number(7)))
		case first&0x40 != 0:
			f := d.literal(6)
			d.add(f)
			req.take(f)
		case first&0x20 == 0:
			req.take(d.literal(4))
		default:
			limit := d.number(5)
			d.limit, d.broken = min(limit, tableSize), d.broken || begun || limit > tableSize
			d.makeRoom(0)
			continue
		}
		begun = true
	}
	return !d.broken
}

// number reads an integer that begins in the low bits of a byte.
func (d *decoder) number(bits int) int {
	if len(d.rest) == 0 {
		d.broken = true
		return 0
	}
	most := 1<<bits - 1
	n := int(d.rest[0]) & most
	if d.rest = d.rest[1:]; n < most {
		return n
	}
	more, size := binary.Uvarint(d.rest)
	if size <= 0 || more > maxHeaderBytes {
		d.broken = true
		return 0
	}
	d.rest = d.rest[size:]
	return n + int(more)
}

// text reads a string, which lasts until the next.
func (d *decoder) text() []byte {
	packed := len(d.rest) > 0 && d.rest[0]&0x80 != 0
	size := d.number(7)
	if size > len(d.rest) {
		d.broken = true
		return nil
	}
	text := d.rest[:size]
	if d.rest = d.rest[size:]; !packed {
		return text
	}
	d.unpacked.Reset()
	if _, err := hpack.HuffmanDecode(&d.unpacked, text); err != nil {
		d.broken = true
	}
	return d.unpacked.Bytes()
}

func (d *decoder) literal(bits int) field {
	if index := d.number(bits); index > 0 {
		return d.at(index).with(d.text())
	}
	return nameOf(d.text()).with(d.text())
}

func (d *decoder) at(index int) field {
	if index > 0 && index <= len(staticFields) {
		return staticFields[index-1]
	}
	age := uint(index - len(staticFields))
	if index == 0 || age > d.kept {
		d.broken = true
		return field{}
	}
	return d.table[(d.added-age)%tableFields]
}

func (d *decoder) add(f field) {
	if d.makeRoom(f.size); f.size <= d.limit {
		d.table[d.added%tableFields] = f
		d.added, d.kept, d.size = d.added+1, d.kept+1, d.size+f.size
	}
}

func (d *decoder) makeRoom(size int) {
	for ; d.kept > 0 && d.size+size > d.limit; d.kept-- {
		oldest := &d.table[(d.added-d.kept)%tableFields]
		d.size -= oldest.size
		*oldest = field{}
	}
}
