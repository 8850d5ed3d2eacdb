package valuefile

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/internal/base/striped"
	"github.com/seamkv/seam/internal/storage/enginefs"
)

// Config says where the files are.
type Config struct {
	FS       vfs.FS
	Dir      string
	EngineID enginefs.EngineID
	// Failure is told of every read that fails.
	Failure *enginefs.Failure
	// FileBytes is the size at which a writer begins another file.
	FileBytes int64
}

// Files is an engine's value files. It is safe for concurrent use.
//
// A file is added before any pointer to it can be found, and retired once none can. Whoever found one
// earlier has a Hold from before then, and the file stays until all of those are released.
type Files struct {
	config     Config
	run        uint64
	lastNumber atomic.Uint32
	// byNumber has the retired files too, and is replaced under mu.
	byNumber atomic.Pointer[map[uint32]*file]
	current  atomic.Pointer[Hold]

	mu sync.Mutex
	// earlier has the holds that are not current, and may not be released.
	earlier []*Hold
	retired []*file

	count, bytes, retiredBytes, written atomic.Int64
}

type file struct {
	Info
	// table is nil until it has been opened.
	table atomic.Pointer[enginefs.Table]
	// The holds from first through last keep it. last is 0 until it is retired.
	first uint64
	last  atomic.Uint64
}

// A Hold keeps the files that are in use at any time while it is current.
type Hold struct {
	number uint64
	// Files owns it while it is current.
	users striped.Pins
}

// NewFiles returns a set that is empty until Open.
func NewFiles(config Config) *Files {
	s := &Files{config: config}
	s.byNumber.Store(&map[uint32]*file{})
	s.beginHold(1)
	return s
}

func (s *Files) beginHold(number uint64) {
	h := &Hold{number: number}
	h.users.Own()
	if old := s.current.Swap(h); old != nil {
		old.Release()
		s.earlier = append(s.earlier, old)
	}
}

// Hold returns the current one, which must be released.
func (s *Files) Hold() *Hold {
	for {
		if h := s.current.Load(); h.users.Pin() {
			return h
		}
	}
}

// Release leaves the removing of files to Tidy.
func (h *Hold) Release() { h.users.Unpin() }

// IsCurrent reports whether no file has been retired since the hold was taken.
func (s *Files) IsCurrent(h *Hold) bool { return s.current.Load() == h }

func (s *Files) path(i Info) string { return s.config.FS.PathJoin(s.config.Dir, i.Name()) }

// InFolder lists the files that are there, without their sizes.
func (s *Files) InFolder() (found []Info, err error) {
	names, err := s.config.FS.List(s.config.Dir)
	slices.Sort(names)
	for _, name := range names {
		if info, ok := ParseName(name); ok {
			found = append(found, info)
		}
	}
	return found, err
}

// Check returns ErrDamaged unless the folder has the file, with its size and salt. A bad seal is reported as any read reports it.
func (s *Files) Check(number uint32) error {
	f, c := (*s.byNumber.Load())[number], &s.config
	stat, err := enginefs.Sealed(c.FS, c.EngineID, c.Failure).Stat(s.path(f.Info))
	if errors.Is(err, fs.ErrNotExist) || err == nil && stat.Size() != f.Size {
		return fmt.Errorf("%w: %s is missing, or does not have its %d bytes", enginefs.ErrDamaged, s.path(f.Info), f.Size)
	} else if err != nil {
		return err
	}
	if _, err = s.open(f); errors.Is(err, errTwin) {
		return err
	} else if err != nil {
		_ = c.Failure.Met(err)
	}
	return c.Failure.Err()
}

// Begin readies the set for writers, whose files will have run in their names. It removes the files that
// were not added, which a crash has left.
func (s *Files) Begin(run uint64) error {
	found, err := s.InFolder()
	s.run = run
	for _, info := range found {
		s.lastNumber.Store(max(s.lastNumber.Load(), info.Number))
		if f := (*s.byNumber.Load())[info.Number]; f == nil || f.Run != info.Run {
			_ = s.config.FS.Remove(s.path(info)) // it costs only room
		}
	}
	return err
}

// Add lets files be read.
func (s *Files) Add(infos []Info) {
	if len(infos) == 0 {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	next := maps.Clone(*s.byNumber.Load())
	for _, info := range infos {
		next[info.Number] = &file{Info: info, first: s.current.Load().number}
		s.count.Add(1)
		s.bytes.Add(info.Size)
		if info.Run == s.run {
			s.written.Add(info.Size)
		}
	}
	s.byNumber.Store(&next)
}

// InUse lists the files that are added and not retired, in order.
func (s *Files) InUse() (infos []Info) {
	for _, f := range *s.byNumber.Load() {
		if f.last.Load() == 0 {
			infos = append(infos, f.Info)
		}
	}
	slices.SortFunc(infos, func(a, b Info) int { return cmp.Compare(a.Number, b.Number) })
	return infos
}

// Retire is for files to which no reader that begins from now on finds a pointer, even after a crash.
func (s *Files) Retire(infos []Info) {
	s.mu.Lock()
	defer s.mu.Unlock()
	last := s.current.Load().number
	for _, info := range infos {
		f := (*s.byNumber.Load())[info.Number]
		f.last.Store(last)
		s.retired = append(s.retired, f)
		s.count.Add(-1)
		s.bytes.Add(-f.Size)
		s.retiredBytes.Add(f.Size)
	}
	s.beginHold(last + 1)
}

// Tidy removes the retired files that nobody holds.
func (s *Files) Tidy() {
	for _, f := range s.takeUnheld() {
		f.close()
		_ = s.config.FS.Remove(s.path(f.Info)) // the next start tries again
		s.retiredBytes.Add(-f.Size)
	}
}

func (s *Files) takeUnheld() (unheld []*file) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.earlier = slices.DeleteFunc(s.earlier, func(h *Hold) bool { return !h.users.Pinned() })
	s.retired = slices.DeleteFunc(s.retired, func(f *file) bool {
		held := slices.ContainsFunc(s.earlier, func(h *Hold) bool { return f.first <= h.number && h.number <= f.last.Load() })
		if !held {
			unheld = append(unheld, f)
		}
		return !held
	})
	if len(unheld) > 0 {
		next := maps.Clone(*s.byNumber.Load())
		for _, f := range unheld {
			delete(next, f.Number)
		}
		s.byNumber.Store(&next)
	}
	return unheld
}

// Close closes the files. A later read opens its file again.
func (s *Files) Close() {
	for _, f := range *s.byNumber.Load() {
		f.close()
	}
}

func (f *file) close() {
	if t := f.table.Swap(nil); t != nil {
		_ = t.Close() // it was only read
	}
}

func (s *Files) open(f *file) (*enginefs.Table, error) {
	if t := f.table.Load(); t != nil {
		return t, nil
	}
	c := &s.config
	t, err := c.Failure.OpenTable(c.FS, s.path(f.Info), c.EngineID, false)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, damaged("%s is missing", s.path(f.Info))
	} else if err != nil {
		return nil, err
	}
	if f.Salt != 0 && t.Salt() != f.Salt {
		return nil, errors.Join(damaged("%s %w", s.path(f.Info), errTwin), t.Close())
	} else if f.table.CompareAndSwap(nil, t) {
		return t, nil
	}
	_ = t.Close() // it was not read
	return s.open(f)
}

var errTwin = errors.New("is the file of another copy of its folder")

func damaged(format string, args ...any) error {
	return fmt.Errorf("%w: %w (%w)", enginefs.ErrDamaged, fmt.Errorf(format, args...), pebble.ErrCorruption)
}

// Count is how many files are in use.
func (s *Files) Count() int { return int(s.count.Load()) }

// Bytes is the size of the files in use, and RetiredBytes that of the others.
func (s *Files) Bytes() int64        { return s.bytes.Load() }
func (s *Files) RetiredBytes() int64 { return s.retiredBytes.Load() }

// WrittenBytes is the size of all that this run has added.
func (s *Files) WrittenBytes() int64 { return s.written.Load() }
