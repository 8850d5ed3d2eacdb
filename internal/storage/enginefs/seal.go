package enginefs

import (
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A table's file holds the table as Pebble wrote it, and then a seal, in little-endian order:
//
//	4 bytes for each page   its CRC, XORed with a stream that depends on the salt and the offset
//	a page                  the parity of all the rest (parity.go)
//	8 bytes                 the salt, which is random for each file
//	8 bytes                 a hash of the engine's ID, the file's name, the salt and the size
const (
	pageBytes   = 4 << 10
	sumBytes    = 4
	footerBytes = 16
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func pageSum(crc uint32, salt uint64, page int64) uint32 {
	return crc ^ uint32(scramble(salt, uint64(page)))
}

func (k EngineID) footer(base string, salt uint64, size int64) []byte {
	b := binary.LittleEndian.AppendUint64(nil, salt)
	return binary.LittleEndian.AppendUint64(b, scramble(scramble(k.of(base), salt), uint64(size)))
}

func pagesOf(size int64) int64 { return (size + pageBytes - 1) / pageBytes }

// parityAt and footerAt return where those parts begin, for a table of that size.
func parityAt(size int64) int64 { return size + sumBytes*pagesOf(size) }
func footerAt(size int64) int64 { return parityAt(size) + pageBytes }

func unsealedSize(file int64) int64 {
	const withSum = pageBytes + sumBytes
	size := max(file-pageBytes-footerBytes, 0)
	return max(size-sumBytes*((size+withSum-1)/withSum), 0)
}

// unsealedInfo describes a table's file less its seal.
type unsealedInfo struct{ vfs.FileInfo }

func (i unsealedInfo) Size() int64 { return unsealedSize(i.FileInfo.Size()) }

// sealedFS seals the tables that are written to it, and hides that from their readers.
type sealedFS struct {
	vfs.FS
	key     EngineID
	failure *Failure
}

func (fs sealedFS) Unwrap() vfs.FS { return fs.FS }

func (fs sealedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.Create(name, category)
	if err != nil || !IsTable(name) {
		return f, err
	}
	return &sealer{File: f, key: fs.key, base: fs.PathBase(name), salt: unique()}, nil
}

func (fs sealedFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	if !IsTable(name) {
		return fs.FS.Open(name, opts...)
	}
	t, err := fs.failure.OpenTable(fs.FS, name, fs.key, slices.Contains(opts, vfs.SequentialReadsOption))
	if err != nil {
		return nil, err
	}
	return t, nil
}

func (fs sealedFS) Stat(name string) (vfs.FileInfo, error) {
	info, err := fs.FS.Stat(name)
	if err != nil || !IsTable(name) {
		return info, err
	}
	return unsealedInfo{info}, nil
}

// CreateSealed is Sealed(...).Create for a caller that ties what it writes to the file's salt.
func CreateSealed(disk vfs.FS, path string, key EngineID) (_ vfs.File, salt uint64, _ error) {
	f, err := Sealed(disk, key, nil).Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, 0, err
	}
	return f, f.(*tableWriter).File.(*sealer).salt, nil
}

// Link is how Pebble takes a table in, which from then on is sound only under its new name.
func (fs sealedFS) Link(from, to string) error {
	t, err := OpenTable(fs.FS, from, fs.key, false)
	if err != nil {
		return err
	}
	end := make([]byte, pageBytes+footerBytes)
	if err := errors.Join(t.fill(end, parityAt(t.size)), t.Close()); err != nil {
		return err
	}
	if err := fs.FS.Link(from, to); err != nil {
		return err
	}
	footer := end[pageBytes:] // a page after the first bytes of the parity, which must follow its change
	subtle.XORBytes(end, end, footer)
	copy(footer, fs.key.footer(fs.PathBase(to), t.salt, t.size))
	subtle.XORBytes(end, end, footer)
	f, err := fs.FS.OpenReadWrite(to, vfs.WriteCategoryUnspecified)
	if err == nil {
		_, err = f.WriteAt(end, parityAt(t.size))
		err = errors.Join(err, f.SyncData(), f.Close())
	}
	return fs.failure.Set(err) // or Pebble would copy the table, and might take it for damaged
}

// sealer writes a table, which is of no use without its seal. So only Close syncs it.
type sealer struct {
	vfs.File
	key  EngineID
	base string
	salt uint64

	size   int64
	crc    uint32 // of the last page, so far
	seal   []byte
	parity parity
	err    error
}

func (f *sealer) Write(p []byte) (int, error) {
	f.parity.add(p, f.size)
	for rest := p; len(rest) > 0; {
		n := min(len(rest), int(pageBytes-f.size%pageBytes))
		f.crc, f.size, rest = crc32.Update(f.crc, castagnoli, rest[:n]), f.size+int64(n), rest[n:]
		if f.size%pageBytes == 0 {
			f.endPage()
		}
	}
	n, err := f.File.Write(p)
	if err != nil {
		f.err = err
	}
	return n, err
}

func (f *sealer) endPage() {
	f.seal, f.crc = binary.LittleEndian.AppendUint32(f.seal, pageSum(f.crc, f.salt, pagesOf(f.size)-1)), 0
}

func (*sealer) Sync() error     { return nil }
func (*sealer) SyncData() error { return nil }

func (f *sealer) Close() error {
	if f.size%pageBytes != 0 {
		f.endPage()
	}
	if f.err == nil {
		footer := f.key.footer(f.base, f.salt, f.size)
		f.parity.add(f.seal, f.size)
		f.parity.add(footer, footerAt(f.size))
		_, f.err = f.File.Write(slices.Concat(f.seal, f.parity.at(parityAt(f.size)), footer))
	}
	if f.err == nil {
		f.err = f.File.SyncData()
	}
	return errors.Join(f.err, f.File.Close())
}
