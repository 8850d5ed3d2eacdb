package rpc

import (
	"bytes"
	"encoding/binary"
	"strings"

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
	short    [12]byte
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
	if short, ok := unpackShort(d.short[:0], text); ok {
		return short
	}
	d.unpacked.Reset()
	if _, err := hpack.HuffmanDecode(&d.unpacked, text); err != nil {
		d.broken = true
	}
	return d.unpacked.Bytes()
}

// shortCodes has, for each eight bits, the symbol whose Huffman code they begin with, if any.
var shortCodes = func() (codes [256]struct{ symbol, bits byte }) {
	for symbol := range byte(128) {
		text := string(rune(symbol))
		if bits := hpack.HuffmanEncodeLength(strings.Repeat(text, 8)); bits <= 8 {
			last := int(hpack.AppendHuffmanString(nil, text)[0]) // padded with ones
			for i := last - 1<<(8-bits) + 1; i <= last; i++ {
				codes[i].symbol, codes[i].bits = symbol, byte(bits)
			}
		}
	}
	return codes
}()

// unpackShort decodes a few bytes of short codes, such as a timeout, or declines.
func unpackShort(out, packed []byte) (_ []byte, ok bool) {
	if len(packed) > 7 {
		return nil, false
	}
	padded := [8]byte{0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff}
	left := 8 * copy(padded[:], packed)
	for word := binary.BigEndian.Uint64(padded[:]); left >= 8 || word>>56 != 0xff; {
		code := shortCodes[word>>56]
		if left -= int(code.bits); code.bits == 0 || left < 0 {
			return nil, false
		}
		out, word = append(out, code.symbol), word<<code.bits
	}
	return out, true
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
