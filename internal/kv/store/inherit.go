package store

import (
	"errors"
	"io/fs"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/replica"
	"github.com/seamkv/seam/internal/kv/storeenv"
)

// Releases before 0.3 could not tell their tables from those of a copy of the folder, and only a peer can.
// So a replica that such a release has left answers nothing from its data until it has matched a peer's
// at a consistency check (replica/consistency/inherit.go).

// inheritedFile lasts until all have. The log shows the earlier release only until its next frame.
const inheritedFile = "UNCOMPARED"

// comparisonsAtOnce is how many digests may be waiting when the store asks for another check.
const comparisonsAtOnce = 16

// An inheritance belongs to the control loop, once the store is open.
type inheritance struct {
	// end removes the file. It is nil unless there are replicas to compare.
	end    func() error
	ending atomic.Bool
	// noneLeft is set if the last look found none.
	noneLeft bool
}

// noteInheritance must come before the log is written to, and the folder must then be synced.
func (s *opening) noteInheritance(cfg Config) error {
	path := cfg.FS.PathJoin(cfg.Dir, inheritedFile)
	_, err := cfg.FS.Stat(path)
	absent := errors.Is(err, fs.ErrNotExist)
	if s.Ended() || absent && !s.env.Log.Unmarked() {
		return nil
	}
	if s.inheritance.end = func() error { return cfg.FS.Remove(path) }; !absent {
		return err
	}
	file, err := cfg.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// withholdInherited passes over a range's only voter, which nobody could contradict.
func (s *opening) withholdInherited(d *seampb.Descriptor) {
	if s.inheritance.end != nil && !slices.Equal(d.Voters(), []uint64{s.env.Store}) {
		s.env.Inherited.Set(d.Span(), true)
	}
}

func (s *Store) uncompared() []*replica.Replica {
	return slices.DeleteFunc(s.index.all(), func(r *replica.Replica) bool {
		v := r.View()
		return !v.State.HasData() || !s.env.Inherited.Overlaps(v.Span)
	})
}

// Withholds reports whether a replica has yet to match a peer's, though its range could otherwise serve.
func (s *Store) Withholds() bool {
	return s.env.Inherited.Overlaps(keys.Span{}) && slices.ContainsFunc(s.uncompared(), func(r *replica.Replica) bool {
		v := r.View()
		return v.Halted == "" && !v.RangeState.Disputed && v.Route().Leader != 0
	})
}

// compareInherited takes every comparison one step on.
func (c *control) compareInherited() {
	s, h := c.store, &c.store.inheritance
	if h.end == nil || s.Ended() {
		return
	}
	left := s.uncompared()
	if len(left) == 0 && h.noneLeft { // one look may miss the new half of a split
		end := h.end
		h.end = nil
		s.env.Inherited.Clear()
		c.unlessRunning(&h.ending, func() { _ = end() }) // or else the next start compares again
		return
	}
	h.noneLeft = len(left) == 0
	var room atomic.Int64
	room.Store(int64(comparisonsAtOnce - s.jobs[storeenv.Vouching].waitingDigests()))
	s.visit(left, func(r *replica.Replica) { r.CompareInherited(func() bool { return room.Add(-1) >= 0 }) })
}
