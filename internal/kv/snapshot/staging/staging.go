// Package staging holds received snapshots until they are installed or refused.
//
// Each has a name that no other has, and one owner, who alone ends it (R13).
// Nothing here deletes a snapshot for being old or superseded: the only clean-up
// runs in Open, when there are no owners.
package staging

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/storage/mvcc"
	"github.com/seamkv/seam/internal/storage/valuefile"
)

// ErrFull means that a snapshot does not fit in the budget now.
var ErrFull = errors.New("staging: too many snapshot bytes are staged")

// ErrBacklog means that the engine has yet to digest earlier snapshots.
var ErrBacklog = errors.New("staging: the engine is behind with its compactions")

const (
	tinyBytes = 64 << 10
	// maxEstimate keeps sums from overflowing.
	maxEstimate = 1 << 56
)

var errEnded = errors.New("staging: the snapshot was installed or discarded")

// Area is a folder of snapshots with a budget of bytes. One snapshot alone may
// exceed the budget, or a range that cannot split could never be received. It is safe for
// concurrent use.
type Area struct {
	fs     vfs.FS
	dir    string
	engine *mvcc.Engine
	budget int64

	mu       sync.Mutex
	begun    uint64
	owned    map[string]struct{} // the names of the snapshots that have not ended
	received int64
	reserved int64 // for each snapshot, the room for the larger of its estimate and what it received
	// free is what the disk will have left when all that is reserved has come.
	free, diskReserve int64
}

// Open creates the folder, or deletes what an earlier process left in it. The
// engine has its own links to whatever was installed.
func Open(fs vfs.FS, dir string, engine *mvcc.Engine, budget int64) (*Area, error) {
	if err := fs.RemoveAll(dir); err != nil {
		return nil, err
	}
	if err := fs.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	return &Area{fs: fs, dir: dir, engine: engine, budget: budget, free: math.MaxInt64, owned: map[string]struct{}{}}, nil
}

// SetFree says how much room the disk has now, and below how much it counts as full.
func (a *Area) SetFree(free, reserve int64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.free, a.diskReserve = free-(a.reserved-a.received), reserve
}

// DiskHasRoom reports whether a snapshot fits, if it may use that share of the disk's
// reserve. A tiny one always fits: it may well replace more.
func (a *Area) DiskHasRoom(bytes int64, share float64) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	keep := a.diskReserve - int64(share*float64(a.diskReserve))
	return bytes <= tinyBytes || bytes <= a.free-keep
}

func (a *Area) roomFor(bytes int64) int64 {
	return a.engine.ImportBytes(min(max(bytes, 0), maxEstimate))
}

// Begin reserves room for a snapshot of at most estimate bytes, or returns ErrFull or
// ErrBacklog. The caller owns the snapshot, and must install or discard it.
func (a *Area) Begin(span keys.Span, estimate int64) (*Snapshot, error) {
	if a.engine.Backlogged(estimate) {
		return nil, ErrBacklog
	}
	estimate = a.roomFor(estimate)
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.owned) > 0 && a.reserved+estimate > a.budget {
		return nil, ErrFull
	}
	a.begun++
	name := fmt.Sprintf("%06d", a.begun)
	a.owned[name] = struct{}{}
	a.reserved += estimate
	a.free -= estimate
	return &Snapshot{
		area:     a,
		name:     name,
		data:     a.engine.NewImport(span, a.fs.PathJoin(a.dir, name+".sst")),
		reserved: estimate,
	}, nil
}

// Bytes returns how much the present snapshots have received, in memory or on disk.
func (a *Area) Bytes() int64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.received
}

// Files returns the files in the folder that belong to no snapshot. There should
// be none.
func (a *Area) Files() ([]string, error) {
	// An owner removes its files before it gives up its name, which takes the lock.
	a.mu.Lock()
	defer a.mu.Unlock()
	files, err := a.fs.List(a.dir)
	files = slices.DeleteFunc(files, func(file string) bool {
		name, _, _ := strings.Cut(file, ".")
		_, owned := a.owned[name]
		_, values := valuefile.ParseName(file) // which the engine names, so it may be any snapshot's
		return owned || values && len(a.owned) > 0
	})
	slices.Sort(files)
	return files, err
}

// Snapshot is one received snapshot. It is used by one goroutine at a time.
type Snapshot struct {
	area               *Area
	name               string
	data               *mvcc.Import // nil once ended
	received, reserved int64
}

// Add takes the next chunk. It returns ErrFull, and takes nothing, if the
// snapshot outgrows both its estimate and the budget while there are others.
func (s *Snapshot) Add(chunk []byte) error {
	if s.data == nil {
		return errEnded
	}
	if err := s.grow(mvcc.ChunkPayload(chunk)); err != nil {
		return err
	}
	return s.data.Add(chunk)
}

func (s *Snapshot) grow(size int64) error {
	a := s.area
	a.mu.Lock()
	defer a.mu.Unlock()
	if extra := a.roomFor(s.received+size) - s.reserved; extra > 0 {
		if len(a.owned) > 1 && a.reserved+extra > a.budget {
			return ErrFull
		}
		s.reserved += extra
		a.reserved += extra
		a.free -= extra
	}
	s.received += size
	a.received += size
	return nil
}

// Finish checks that the snapshot is whole, and readies it for Install.
func (s *Snapshot) Finish() error {
	if s.data == nil {
		return errEnded
	}
	return s.data.Finish()
}

// Install is mvcc.Engine.Install. It ends the snapshot, whatever the outcome.
func (s *Snapshot) Install(clear keys.Span, meta []mvcc.MetaWrite) error {
	if s.data == nil {
		return errEnded
	}
	defer s.Discard()
	return s.area.engine.Install(s.data, clear, meta)
}

// Discard ends the snapshot, unless it has ended already.
func (s *Snapshot) Discard() {
	if s.data == nil {
		return
	}
	s.data.Discard()
	s.data = nil

	a := s.area
	a.mu.Lock()
	defer a.mu.Unlock()
	delete(a.owned, s.name)
	a.received -= s.received
	a.reserved -= s.reserved
	a.free += s.reserved - s.received
}
