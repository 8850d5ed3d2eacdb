package mvcc

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
)

// unreadable returns the holes, and then a span for each key that has lost a value.
func unreadable(e *Engine, isDamage func(error) bool) ([]keys.Span, error) {
	holes, losses, err := e.Holes(everything, isDamage)
	for _, l := range losses {
		holes = append(holes, keys.Only(l.Key))
	}
	return holes, err
}

func TestBadPagesCostOnlyTheKeysNearThem(t *testing.T) {
	t.Parallel()
	eachLayout(t, func(t *testing.T, l layout) {
		const count = 20000
		disk := vfs.NewMem()
		e := must(Open(disk, "db", Options{MemTableBytes: 8 << 20, ValuesInTables: l}))
		fill(t, e, "k", count, 1)
		check(t, errors.Join(flush(e), e.Close()))
		var name string
		var content []byte
		for _, table := range tables(disk) {
			if data := must(io.ReadAll(must(disk.Open("db/" + table)))); len(data) > len(content) {
				name, content = table, data
			}
		}
		for _, at := range []int{0, len(content) / 3, len(content) / 2} {
			overwrite(t, disk, "db/"+name, at, []byte{content[at] ^ 1})
		}
		e = must(Open(disk, "db", Options{Damaged: func(error) {}, Logger: slog.New(slog.DiscardHandler)}))
		defer e.Close()

		holes := must(unreadable(e, pebble.IsCorruptionError))
		read, from := 0, []byte(nil)
		for _, hole := range append(slices.Clone(holes), keys.Span{Start: []byte("z")}) {
			if between := (keys.Span{Start: from, End: hole.Start}); len(hole.Start) > 0 {
				v := must(e.Pin(between, Tombstones{}))
				check(t, v.Scan(never, func(*seampb.Item) bool { read++; return true }))
				check(t, v.Records(func(Record) error { return nil }))
				v.Close()
			}
			from = hole.End
		}
		if len(holes) != 3 || read < count*9/10 {
			t.Errorf("the holes are %v, and %d keys are outside them", holes, read)
		}
		if _, err := unreadable(e, func(error) bool { return false }); err == nil {
			t.Error("an error that is no damage was passed over")
		}
	})
}

func TestSearchFindsTheEndOfAHoleWhateverItsKeys(t *testing.T) {
	for _, hole := range [][2]string{{"", "a"}, {"a", "a\x00\x01"}, {"k0300", "k0342"}, {"a\xff\xff", "b\x01"}, {"\xff", "\xff\xff\x07"}, {"acct/9", "zz"}} {
		good := func(key []byte) bool { return string(key) >= hole[1] }
		if got := firstAfter([]byte(hole[0]), good); !bytes.Equal(got, []byte(hole[1])) {
			t.Errorf("the hole %q ends at %q", hole, got)
		}
	}
	if got := firstAfter([]byte("a"), func([]byte) bool { return false }); got != nil {
		t.Errorf("a hole with no end ends at %q", got)
	}
}
