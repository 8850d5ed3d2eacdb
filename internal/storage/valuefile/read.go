package valuefile

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"

	"github.com/seamkv/seam/internal/base/striped"
	"github.com/seamkv/seam/internal/storage/enginefs"
	"github.com/seamkv/seam/internal/storage/pagecache"
)

var (
	// ErrWouldWait is the outcome of a Lookup that may not wait for the disk.
	ErrWouldWait = errors.New("valuefile: the value is not in memory")
	// ErrRetired means that the pointer is out of date, and must be looked for again.
	ErrRetired = errors.New("valuefile: the file is retired")
)

// A Lookup reads one value at a time, for a caller that has no Hold.
type Lookup struct {
	record []byte
}

// Read appends a key's value to dst. It reports whether the kernel lacked that in memory.
func (l *Lookup) Read(s *Files, dst, key []byte, p Pointer, wait bool) (value []byte, cold bool, err error) {
	h, stripe := s.current.Load(), striped.Of(l)
	for !h.users.PinBriefly(stripe) {
		h = s.current.Load()
	}
	defer h.users.UnpinBriefly(stripe)
	f := (*s.byNumber.Load())[p.File]
	if f == nil || f.last.Load() != 0 {
		return dst, false, ErrRetired
	} else if !wait && f.table.Load() == nil {
		return dst, true, ErrWouldWait
	}
	t, err := s.open(f)
	if err != nil {
		return dst, false, s.config.Failure.Met(err)
	}
	if cap(l.record) > maxWindow {
		l.record = nil
	}
	l.record = sized(l.record, p.RecordBytes())
	cached, err := pagecache.Read(t.File, l.record, int64(p.Offset), wait)
	if !cached && !wait {
		return dst, true, ErrWouldWait
	}
	stored, err := s.check(t, key, p, l.record, err == nil)
	if err == nil {
		dst, err = s.appendValue(dst, stored, p)
	}
	return dst, !cached, err
}

func sized(b []byte, size int64) []byte { return slices.Grow(b[:0], int(size))[:size] }

// check returns what a record stores. Unless that was read and is sound, it reads it again through the file's seal, which
// names the bad page or goes round it.
func (s *Files) check(t *enginefs.Table, key []byte, p Pointer, record []byte, read bool) ([]byte, error) {
	sound := func() bool {
		return binary.LittleEndian.Uint32(record[p.Stored:]) == sum(t.Salt(), p.Offset, key, record[:p.Stored])
	}
	if read && sound() {
		return record[:p.Stored], nil
	}
	var err error
	if int64(p.Offset)+p.RecordBytes() <= t.Size() {
		if _, err = t.ReadAt(record, int64(p.Offset)); err == nil && sound() {
			return record[:p.Stored], nil
		}
	}
	if err == nil {
		err = damaged("value file %d does not have the value of %q at %d", p.File, key, p.Offset)
	}
	return nil, s.config.Failure.Met(err)
}

func (s *Files) appendValue(dst, stored []byte, p Pointer) ([]byte, error) {
	if p.Stored == p.Size {
		return append(dst, stored...), nil
	}
	dst = slices.Grow(dst, int(p.Size))
	if value, err := s2.Decode(dst[len(dst):][:p.Size], stored); err != nil || len(value) != int(p.Size) {
		return dst, s.config.Failure.Met(damaged("the value at %d of value file %d cannot be decompressed", p.Offset, p.File))
	}
	return dst[:len(dst)+int(p.Size)], nil
}

const (
	pageBytes = 4 << 10
	// A Reader has this many windows. Each doubles while it is read through, up to its share of their room.
	windowCount = 512
	firstWindow = 1 << 10
	maxWindow   = 128 << 10
	// That room is half of what has been read, within these bounds.
	leastRoom, mostRoom = 512 << 10, 8 << 20
	// A read of bulkFrom does not stay in the kernel's cache. A smaller one must, as its window may not.
	bulkFrom = 32 << 10
)

// A Reader reads values in the order of their keys. Those lie in many files, but in order in each, so it has a window on each.
// Its caller must have a Hold.
type Reader struct {
	files   *Files
	windows [windowCount]window
	// used lists those that have a file.
	used []uint16
	read int64
	// large is the window for a record that is too large for the others.
	large window
	value []byte
}

type window struct {
	file   *file
	offset int64
	held   []byte
}

var readers = sync.Pool{New: func() any { return new(Reader) }}

// NewReader returns one that must be closed.
func (s *Files) NewReader() *Reader {
	r := readers.Get().(*Reader)
	r.files = s
	return r
}

// Close keeps only the small buffers for the next reader.
func (r *Reader) Close() {
	for _, i := range r.used {
		if w := &r.windows[i]; cap(w.held) > 2*pageBytes {
			*w = window{}
		} else {
			*w = window{held: w.held[:0]}
		}
	}
	if cap(r.value) > maxWindow {
		r.value = nil
	}
	r.files, r.used, r.read, r.large = nil, r.used[:0], 0, window{}
	readers.Put(r)
}

// Value returns a key's value, which is valid until the next call.
func (r *Reader) Value(key []byte, p Pointer) (value []byte, err error) {
	if value, err = r.Stored(key, p); err != nil || p.Stored == p.Size {
		return value, err
	}
	r.value, err = r.files.appendValue(r.value[:0], value, p)
	return r.value, err
}

// Stored is Value for Writer.Copy.
func (r *Reader) Stored(key []byte, p Pointer) ([]byte, error) {
	s := r.files
	f := (*s.byNumber.Load())[p.File]
	if f == nil {
		return nil, s.config.Failure.Met(damaged("value file %d is missing", p.File))
	}
	t, err := s.open(f)
	if err != nil {
		return nil, s.config.Failure.Met(err)
	}
	w, offset, size := &r.windows[p.File%windowCount], int64(p.Offset), p.RecordBytes()
	most := min(max(min(max(r.read/2, leastRoom), mostRoom)/int64(len(r.used)+1), pageBytes), maxWindow)
	if size > most && !w.has(f, offset, size) {
		w = &r.large
	} else if w.file == nil {
		r.used = append(r.used, uint16(p.File%windowCount))
	}
	if !w.has(f, offset, size) && !r.move(w, f, t, offset, size, most) {
		w.held = sized(w.held, size)
		defer func() { w.held = w.held[:0] }()
		return s.check(t, key, p, w.held, false)
	}
	return s.check(t, key, p, w.held[offset-w.offset:][:size:size], true)
}

func (w *window) has(f *file, offset, size int64) bool {
	return w.file == f && w.offset <= offset && offset+size <= w.offset+int64(len(w.held))
}

// move has a window begin with a record, and reports whether it could read that.
func (r *Reader) move(w *window, f *file, t *enginefs.Table, offset, size, most int64) bool {
	pageEnd := func(end int64) int64 { return (end + pageBytes - 1) / pageBytes * pageBytes }
	end := min(offset+max(size, firstWindow), pageEnd(offset+size))
	if held := int64(len(w.held)); w.file == f && w.offset <= offset && offset <= w.offset+2*held {
		end = pageEnd(offset + max(size, min(2*held, most)-pageBytes))
	}
	w.file, w.offset, w.held = f, offset, sized(w.held, max(min(end, t.Size())-offset, size))
	var n int
	if r.read += int64(len(w.held)); r.read > leastRoom && len(w.held) >= bulkFrom {
		n, _ = pagecache.ReadOnce(t.File, w.held, offset) // check meets the error again, if it is the record's
	} else {
		n, _ = t.File.ReadAt(w.held, offset)
	}
	w.held = w.held[:n]
	return int64(n) >= size
}
