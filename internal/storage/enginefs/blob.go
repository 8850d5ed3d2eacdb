package enginefs

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"math/bits"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble reports damage to a table, but not to a blob file: there it either panics, or
// only returns an error to the one reader. So it is never shown any. It reads a blob file
// one whole block at a time, and each read is checked here first.

const (
	// A footer begins with the checksum of the rest, and a block ends with it.
	blobFooterBytes = 38
	checksumBytes   = 4
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func isBlob(name string) bool { return strings.HasSuffix(name, ".blob") }

func checksumMatches(sum, data []byte) bool {
	const mask = 0xa282ead8 // as in LevelDB
	return binary.LittleEndian.Uint32(sum) == bits.RotateLeft32(crc32.Checksum(data, castagnoli), -15)+mask
}

// blobFile fails the engine unless what is read is intact.
type blobFile struct {
	storedFile
	size int64
}

func openBlob(disk vfs.FS, name string, failure *Failure, opts []vfs.OpenOption) (vfs.File, error) {
	f, err := disk.Open(name, opts...)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, failure.Set(fmt.Errorf("%w: %s is missing", ErrDamaged, name))
	} else if err != nil {
		return nil, err
	}
	info, err := f.Stat()
	if err == nil && info.Size() < blobFooterBytes {
		err = failure.Set(fmt.Errorf("%w: %s has no footer", ErrDamaged, name))
	}
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return blobFile{storedFile{f, name, failure}, info.Size()}, nil
}

func (f blobFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.storedFile.ReadAt(p, offset)
	if n < len(p) {
		return n, err
	}
	sum, data := p[len(p)-checksumBytes:], p[:len(p)-checksumBytes]
	if offset == f.size-blobFooterBytes {
		sum, data = p, p[checksumBytes:]
	}
	if !checksumMatches(sum, data) {
		return 0, f.failure.Set(fmt.Errorf("%w: wrong checksum at byte %d of %s", ErrDamaged, offset, f.name))
	}
	return n, err
}

// blobOutput is a blob file that is being written. Pebble panics if it cannot finish one,
// so it is told of no error, and the engine fails instead.
type blobOutput struct {
	vfs.File
	failure *Failure
}

func (f blobOutput) Write(p []byte) (int, error) {
	f.failure.Try(func() error {
		_, err := f.File.Write(p)
		return err
	})
	return len(p), nil
}

func (f blobOutput) SyncTo(length int64) (full bool, _ error) {
	f.failure.Try(func() (err error) {
		full, err = f.File.SyncTo(length)
		return err
	})
	return full, nil
}

func (f blobOutput) Sync() error { return f.SyncData() }

func (f blobOutput) SyncData() error {
	f.failure.Try(f.File.SyncData)
	return nil
}

func (f blobOutput) Close() error {
	_ = f.failure.Set(f.File.Close())
	return nil
}
