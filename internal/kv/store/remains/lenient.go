package remains

import (
	"errors"
	"io"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// lenientFS has zeros for the sectors that a disk cannot read, and lacks the files that it cannot open. Checksums judge the rest.
type lenientFS struct{ vfs.FS }

// Lenient returns such a view of a disk.
func Lenient(disk vfs.FS) vfs.FS { return lenientFS{disk} }

func (l lenientFS) Unwrap() vfs.FS { return l.FS }

// OfTheMedium leaves out the errors that a lack of memory, files or rights would give.
func OfTheMedium(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG)
}

func (l lenientFS) List(dir string) ([]string, error) {
	names, err := l.FS.List(dir)
	if OfTheMedium(err) {
		return names, nil
	}
	return names, err
}

func (l lenientFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := l.FS.Open(name, opts...)
	if OfTheMedium(err) {
		return nil, &fs.PathError{Op: "open", Path: name, Err: syscall.ENOENT}
	} else if err != nil {
		return nil, err
	}
	return &lenientFile{File: f}, nil
}

type lenientFile struct {
	vfs.File
	offset int64
}

func (*lenientFile) Fd() uintptr { return vfs.InvalidFd }

func (f *lenientFile) Read(p []byte) (int, error) {
	n, err := f.ReadAt(p, f.offset)
	if f.offset += int64(n); n > 0 && err == io.EOF {
		return n, nil
	}
	return n, err
}

func (f *lenientFile) ReadAt(p []byte, offset int64) (int, error) {
	const sectorBytes = 512
	n, err := f.File.ReadAt(p, offset)
	if !OfTheMedium(err) {
		return n, err
	}
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	end := min(offset+int64(len(p)), info.Size())
	for at := offset; at < end; at += sectorBytes - at%sectorBytes {
		sector := p[at-offset : min(at+sectorBytes-at%sectorBytes, end)-offset]
		if _, err := f.File.ReadAt(sector, at); OfTheMedium(err) {
			clear(sector)
		} else if err != nil && err != io.EOF {
			return 0, err
		}
	}
	if n = int(max(end-offset, 0)); n < len(p) {
		return n, io.EOF
	}
	return n, nil
}
