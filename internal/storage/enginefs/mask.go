package enginefs

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// maskedFS stores logs and manifests XORed with a stream that depends on the engine, the
// file and the offset. Sectors from anywhere else then read as noise, and fail Pebble's own
// checksums. These files grow and may be torn, so they cannot have a seal.
type maskedFS struct {
	vfs.FS
	key EngineID
}

func (fs maskedFS) Unwrap() vfs.FS { return fs.FS }

func (fs maskedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.Create(name, category)
	return fs.wrap(name, f), err
}

func (fs maskedFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.Open(name, opts...)
	return fs.wrap(name, f), err
}

func (fs maskedFS) wrap(name string, f vfs.File) vfs.File {
	if base := fs.PathBase(name); f != nil && IsReplayed(base) {
		return &maskedFile{File: f, seed: fs.key.of(base)}
	}
	return f
}

// maskedFile is written or read from its start to its end, as Pebble does.
type maskedFile struct {
	vfs.File
	seed, offset uint64
}

// Write changes p, as any vfs.File may.
func (f *maskedFile) Write(p []byte) (int, error) {
	f.mask(p)
	return f.File.Write(p)
}

func (f *maskedFile) Read(p []byte) (int, error) {
	n, err := f.File.Read(p)
	f.mask(p[:n])
	return n, err
}

func (f *maskedFile) mask(p []byte) {
	for len(p) > 0 {
		word, n := scramble(f.seed, f.offset/8), 8
		if f.offset%8 == 0 && len(p) >= 8 {
			binary.LittleEndian.PutUint64(p, binary.LittleEndian.Uint64(p)^word)
		} else {
			p[0], n = p[0]^byte(word>>(f.offset%8*8)), 1
		}
		p, f.offset = p[n:], f.offset+uint64(n)
	}
}
