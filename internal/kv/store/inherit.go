package store

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/replica/lifecycle"
)

// An earlier release could not tell its tables from those of a copy of its folder, and only a peer can.
// So a replica that such a release has left answers nothing from its data until its node has compared that.

// inheritedFile lasts until then. The log shows the earlier release only until its next frame.
const inheritedFile = "UNCOMPARED"

// noteInheritance must come before the log is written to, and the folder must then be synced.
func (s *Store) noteInheritance(cfg Config) error {
	if !cfg.ComparesInherited || s.Ended() {
		return nil
	}
	path := cfg.FS.PathJoin(cfg.Dir, inheritedFile)
	if _, err := cfg.FS.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		s.inherits = true
		return err
	}
	if s.inherits = s.env.Log.Unmarked(); !s.inherits {
		return nil
	}
	file, err := cfg.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// Inherits reports whether the store opened with replicas to compare.
func (s *Store) Inherits() bool { return s.inherits }

// Uncompared returns the routes of those that are left.
func (s *Store) Uncompared() (routes []*seampb.Route) {
	for _, v := range s.uncompared() {
		routes = append(routes, v.Route())
	}
	return routes
}

// WithholdsOnlyStopped reports whether some are left, and their ranges could serve nobody anyway.
func (s *Store) WithholdsOnlyStopped(live func(*seampb.Member) bool) (some bool) {
	for _, v := range s.uncompared() {
		if state := v.RangeState; v.Halted == "" && !state.Disputed && !state.Restoring() && state.Range.HasMajority(live) {
			return false
		}
		some = true
	}
	return some
}

func (s *Store) uncompared() (views []*lifecycle.View) {
	for _, r := range s.index.all() {
		if v := r.View(); v.State.HasData() && s.env.Inherited.Overlaps(v.Span) {
			views = append(views, v)
		}
	}
	return views
}

// withholdInherited passes over a range's only voter, which nobody could contradict.
func (s *Store) withholdInherited(d *seampb.Descriptor) {
	if s.inherits && !slices.Equal(d.Voters(), []uint64{s.env.Store}) {
		s.env.Inherited.Set(d.Span(), true)
	}
}

// Compared lets the store answer for a span.
func (s *Store) Compared(span keys.Span) { s.env.Inherited.Set(span, false) }

// ComparedAll spares later starts the work. It need not be durable.
func (s *Store) ComparedAll(disk vfs.FS, dir string) error {
	s.env.Inherited.Clear()
	return disk.Remove(disk.PathJoin(dir, inheritedFile))
}
