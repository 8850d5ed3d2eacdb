// Package logparity rebuilds one bad page of a file that only grows, as the Raft log's and the engine's logs do (R21).
//
// A record has the XOR of the pages that had been synced when it was made, and the checksum of each. Those bytes never
// change, so a record that is late is still right for the part that it covers, and one that is torn or lost costs
// only its own use. Records are therefore saved now and then, with no sync, and no write waits for one.
package logparity

import (
	"bytes"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"slices"

	"github.com/cespare/xxhash/v2"
)

const (
	pageBytes = 4 << 10
	readBytes = 64 * pageBytes
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Record covers the first bytes of a file. A copy of one stays as it is while the original grows.
type Record struct {
	size   int64
	parity [pageBytes]byte
	// sums has four bytes for each whole page, and last is the checksum of the rest.
	sums []byte
	last uint32
}

// Size is how many bytes it covers, which is 0 for nil.
func (r *Record) Size() int64 {
	if r == nil {
		return 0
	}
	return r.size
}

func (r *Record) add(b []byte) {
	for len(b) > 0 {
		column := r.parity[r.size%pageBytes:]
		n := subtle.XORBytes(column, column, b)
		r.last, r.size, b = crc32.Update(r.last, castagnoli, b[:n]), r.size+int64(n), b[n:]
		if r.size%pageBytes == 0 {
			r.sums, r.last = binary.LittleEndian.AppendUint32(r.sums, r.last), 0
		}
	}
}

// encode returns the size, the last checksum, the parity and the other checksums, and then a hash of those and the file's name.
func (r *Record) encode(name string) []byte {
	le := binary.LittleEndian
	b := slices.Concat(le.AppendUint32(le.AppendUint64(nil, uint64(r.size)), r.last), r.parity[:], r.sums)
	return le.AppendUint64(b, xxhash.Sum64(b)^xxhash.Sum64String(name))
}

// decode returns nil for what is damaged, or another file's.
func decode(b []byte, name string) *Record {
	le, end := binary.LittleEndian, len(b)-8
	if end < 12+pageBytes || le.Uint64(b[end:]) != xxhash.Sum64(b[:end])^xxhash.Sum64String(name) {
		return nil
	}
	return &Record{size: int64(le.Uint64(b)), last: le.Uint32(b[8:]), parity: [pageBytes]byte(b[12:]), sums: b[12+pageBytes : end]}
}

// Patch is what was written to the covered part of a page.
type Patch struct {
	Offset int64
	Bytes  []byte
}

// Check reads the file, and returns a patch if exactly one of the covered pages is wrong.
func (r *Record) Check(file io.Reader) (*Patch, error) {
	var found Record
	var patch *Patch
	for buffer := make([]byte, min(readBytes, r.Size())); found.size < r.Size(); {
		part := buffer[:min(readBytes, r.size-found.size)]
		if _, err := io.ReadFull(file, part); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return nil, nil
		} else if err != nil {
			return nil, err
		}
		for page := range slices.Chunk(part, pageBytes) {
			at := found.size
			if found.add(page); found.sumAt(at) == r.sumAt(at) {
				continue
			} else if patch != nil {
				return nil, nil
			}
			patch = &Patch{at, bytes.Clone(page)}
		}
	}
	if patch == nil {
		return nil, nil
	}
	subtle.XORBytes(found.parity[:], found.parity[:], r.parity[:])
	if subtle.XORBytes(patch.Bytes, patch.Bytes, found.parity[:]); crc32.Checksum(patch.Bytes, castagnoli) != r.sumAt(patch.Offset) {
		return nil, nil
	}
	return patch, nil
}

// sumAt returns the checksum of the page that begins at an offset.
func (r *Record) sumAt(offset int64) uint32 {
	if sums := r.sums[offset/pageBytes*4:]; len(sums) > 0 {
		return binary.LittleEndian.Uint32(sums)
	}
	return r.last
}
