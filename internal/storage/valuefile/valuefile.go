// Package valuefile keeps values apart from the engine's tables, so that compactions move only keys and pointers.
//
// A value file is written once, in the order of the keys, and is sealed as a table is (package enginefs). It holds
// nothing but records. A record is a value, which may be compressed, and a checksum of that, its key, its offset and the
// file's salt. So a read needs only the record's own bytes, and bytes from any other place fail it.
//
// The package does not know which values are still wanted. Its owner finds that out, and retires files (R64).
package valuefile

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"strings"
)

// A Pointer says where a value is.
type Pointer struct {
	File, Offset uint32
	// Size is the value's, and Stored that of what the file has in its place, which is less if it is compressed.
	Size, Stored uint32
	// Note is the owner's.
	Note byte
}

// markAt is where an encoded pointer has a zero.
const markAt = 8

// Append encodes p. Its ninth byte is zero, by which the owner can tell it from a value.
func (p Pointer) Append(dst []byte) []byte {
	dst = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(dst, p.File), p.Offset)
	dst = binary.AppendUvarint(append(dst, 0, p.Note), uint64(p.Size))
	if p.Stored != p.Size {
		dst = binary.AppendUvarint(dst, uint64(p.Stored))
	}
	return dst
}

// Decode reverses Append, and reports false for bytes that are no pointer.
func Decode(data []byte) (p Pointer, ok bool) {
	if len(data) <= markAt+2 || data[markAt] != 0 {
		return p, false
	}
	size, n := binary.Uvarint(data[markAt+2:])
	stored := size
	if n > 0 && len(data) > markAt+2+n {
		stored, n = binary.Uvarint(data[markAt+2+n:])
	}
	return Pointer{binary.BigEndian.Uint32(data), binary.BigEndian.Uint32(data[4:]), uint32(size), uint32(stored), data[markAt+1]}, n > 0
}

const sumBytes = 4

// RecordBytes is how much of its file the value takes.
func (p Pointer) RecordBytes() int64 { return int64(p.Stored) + sumBytes }

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func sum(salt uint64, offset uint32, key, stored []byte) uint32 {
	return crc32.Update(crc32.Update(uint32(salt)+offset, castagnoli, key), castagnoli, stored)
}

// Info describes a file.
type Info struct {
	Number uint32
	// Run tells the files of two copies of a folder apart, which go on to give out the same numbers.
	Run uint64
	// Salt is that of its seal, or 0 if that is not known.
	Salt uint64
	Size int64
}

// A name ends as a table's does, so that the file is sealed, watched and mended as one.
const namePrefix, nameFormat = "VALUES-", namePrefix + "%06d-%x.sst"

// Name is the file's, in the engine's folder.
func (i Info) Name() string { return fmt.Sprintf(nameFormat, i.Number, i.Run) }

// ParseName reverses Name, and reports false for any other file.
func ParseName(name string) (i Info, ok bool) {
	if strings.HasPrefix(name, namePrefix) {
		_, _ = fmt.Sscanf(name, namePrefix+"%d-%x.sst", &i.Number, &i.Run) // the comparison tells
	}
	return i, i.Name() == name
}
