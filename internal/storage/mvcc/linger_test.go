package mvcc

import (
	"bytes"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The buffer has new versions, collected ones and a cleared span, over older tables.
func TestLingeringViewKeepsNoBuffer(t *testing.T) {
	e, s := openEngine(t, vfs.NewMem()), span("a002000", "c000100")
	for _, prefix := range []string{"a", "b", "c"} {
		fill(t, e, prefix, maxPointClear+1, 1)
	}
	check(t, flush(e))
	fill(t, e, "a", 2020, 2)
	collect(t, e, span("a", "b"), Tombstones{}, GCOptions{Closed: 2, GCThreshold: 2})
	fill(t, e, "b", 100, 2)
	b := e.NewBatch()
	check(t, b.Clear(span("b", "c")))
	check(t, b.Commit())
	fill(t, e, "b", 50, 3)

	plain := must(e.Pin(s, Tombstones{}))
	want, digest := exportAll(t, plain, 1000), must(plain.Digest(GCOptions{}))
	plain.Close()
	var views []*View
	for i := range want { // each is left at another place
		views = append(views, must(e.Pin(s, Tombstones{})).Linger())
		defer views[i].Close()
		for range i {
			_, _, err := views[i].Export(1000)
			check(t, err)
		}
	}
	fill(t, e, "b", 200, 4)
	check(t, flush(e))
	e.Tidy()
	equal(t, len(e.behind.retired), 0)
	for i, v := range views {
		equal(t, slices.EqualFunc(exportAll(t, v, 1000), want[i:], bytes.Equal), true)
		equal(t, must(v.Digest(GCOptions{MaxKeys: 1 + i})), digest)
	}
}
