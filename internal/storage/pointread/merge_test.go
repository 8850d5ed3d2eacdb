package pointread

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/internal/storage/enginefs"
)

// The change is listed between NewMerge and Start, or before both.
func TestMergeDoesNotUseAListingThatWasReplaced(t *testing.T) {
	for want, change := range map[string]func(*pebble.DB) error{
		"new": func(db *pebble.DB) error { return db.Set([]byte("k"), []byte("new"), nil) },
		"":    func(db *pebble.DB) error { return db.Delete([]byte("k"), nil) },
	} {
		disk := vfs.NewMem()
		o := &pebble.Options{FS: enginefs.Sealed(disk, 0, nil), FormatMajorVersion: pebble.FormatTableFormatV6, DisableAutomaticCompactions: true}
		Prepare(o, func([]byte) int64 { return 1 })
		o.EnsureDefaults()
		db, err := pebble.Open("db", o)
		equal(t, err, nil)
		s := NewTables(TablesConfig{FS: disk, Dir: "db", Options: o, SummaryBytes: 1 << 20, EachAtOnce: inTurn})
		equal(t, errors.Join(db.Set([]byte("k"), []byte("old"), nil), db.Flush()), nil)
		s.Refresh(db)
		early := s.NewMerge()
		equal(t, errors.Join(change(db), db.Flush()), nil)
		s.Refresh(db)

		for _, m := range []*Merge{early, s.NewMerge()} {
			it, err := db.NewIter(nil)
			equal(t, err, nil)
			m.Start(it, []byte("z"))
			var got []byte
			if m.SeekGE([]byte("a")) {
				got, _ = m.ValueAndErr()
			}
			equal(t, string(got), want)
			equal(t, it.Close(), nil)
			m.Close()
			equal(t, len(m.spare), 0) // or the next scan would have their buffers while it waits
		}
		s.Close()
		equal(t, db.Close(), nil)
	}
}

func inTurn(n int, fn func(int) error) (err error) {
	for i := 0; i < n && err == nil; i++ {
		err = fn(i)
	}
	return err
}
