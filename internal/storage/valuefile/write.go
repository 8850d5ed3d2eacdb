package valuefile

import (
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/s2"

	"github.com/seamkv/seam/internal/storage/enginefs"
)

// CompressedFrom is the size from which a value is compressed by itself.
const CompressedFrom = 512

// A Writer writes a series of files. Nobody can read them until they are given to Files.Add.
type Writer struct {
	files *Files
	dir   string
	// written has them all, and the last is open if file is not nil.
	written            []Info
	file               vfs.File
	compressed, record []byte // scratch
	// sealed is what file writes to. Closing that syncs it, and lets go of it even if the disk is full, as file would not.
	sealed vfs.File
}

// NewWriter returns one that must be finished or discarded.
func (s *Files) NewWriter() *Writer { return s.NewWriterIn(s.config.Dir) }

// NewWriterIn returns one whose files wait in another folder of the same disk, until MoveIn.
func (s *Files) NewWriterIn(dir string) *Writer { return &Writer{files: s, dir: dir} }

func (w *Writer) path(i Info) string { return w.files.config.FS.PathJoin(w.dir, i.Name()) }

// Add writes the value of a key.
func (w *Writer) Add(key, value []byte, note byte) (Pointer, error) {
	stored := value
	if len(value) >= CompressedFrom {
		if w.compressed = s2.Encode(w.compressed[:cap(w.compressed)], value); len(w.compressed) < len(value)*7/8 {
			stored = w.compressed
		}
	}
	return w.Copy(key, stored, Pointer{Size: uint32(len(value)), Stored: uint32(len(stored)), Note: note})
}

// Copy writes what Reader.Stored has returned for a pointer, and returns the pointer to the copy.
func (w *Writer) Copy(key, stored []byte, p Pointer) (Pointer, error) {
	if w.file == nil || w.written[len(w.written)-1].Size >= w.files.config.FileBytes {
		if err := w.nextFile(); err != nil {
			return p, err
		}
	}
	info := &w.written[len(w.written)-1]
	p.File, p.Offset = info.Number, uint32(info.Size)
	info.Size += p.RecordBytes()
	// A file may change what it is given, and others are still reading the value.
	w.record = binary.LittleEndian.AppendUint32(append(w.record[:0], stored...), sum(info.Salt, p.Offset, key, stored))
	_, err := w.file.Write(w.record)
	return p, err
}

func (w *Writer) nextFile() error {
	if _, err := w.Finish(); err != nil {
		return err
	}
	c := &w.files.config
	info := Info{Number: w.files.lastNumber.Add(1), Run: w.files.run}
	f, salt, err := enginefs.CreateSealed(c.FS, w.path(info), c.EngineID)
	info.Salt = salt
	w.written = append(w.written, info)
	if err == nil { // writing back as it goes keeps the final sync from holding up the Raft log's
		w.sealed, w.file = f, vfs.NewSyncingFile(f, vfs.SyncingFileOptions{BytesPerSync: enginefs.WriteBytes})
	}
	return err
}

// Finish syncs the files, but not their folder.
func (w *Writer) Finish() (written []Info, err error) {
	if w.file != nil {
		err, w.file = w.sealed.Close(), nil
	}
	return w.written, err
}

// MoveIn takes the finished files to the engine's folder, and adds them. It returns those that it has, even if it fails.
func (w *Writer) MoveIn() (moved []Info, err error) {
	for len(w.written) > 0 && err == nil {
		if err = w.files.config.FS.Rename(w.path(w.written[0]), w.files.path(w.written[0])); err == nil {
			moved, w.written = append(moved, w.written[0]), w.written[1:]
		}
	}
	w.files.Add(moved)
	return moved, err
}

// Discard removes the files, to which nothing may point. The next start removes those that it cannot.
func (w *Writer) Discard() (err error) {
	written, _ := w.Finish() // they are not wanted
	for _, info := range written {
		err = errors.Join(err, w.files.config.FS.RemoveAll(w.path(info)))
	}
	w.written = nil
	return err
}
