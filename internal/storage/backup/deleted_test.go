package backup

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
)

// lost replays the writes, and returns what the deletes of a period took.
func (c *madeUpCluster) lost(from, through int64) (lost []*seampb.Item) {
	var held *seampb.Item
	for _, w := range slices.Backward(c.writes) {
		if w.Deleted() && from <= w.Modified && w.Modified <= through && held != nil && !held.Deleted() && bytes.Equal(held.Key, w.Key) {
			lost = append(lost, held, w)
		}
		held = w
	}
	slices.SortStableFunc(lost, func(a, b *seampb.Item) int { return bytes.Compare(a.Key, b.Key) })
	return lost
}

func TestDeletedKeysHaveTheValuesThatTheyLost(t *testing.T) {
	c, b := makeUpCluster(1, 400), InMemory()
	for _, n := range []Name{{0, 100}, {100, 200}, {0, 200}, {200, 300}, {0, 350}, {350, 400}} {
		c.backUp(t, b, n)
	}
	for range 60 {
		from := 101 + c.rnd.Int64N(200)
		through := from + c.rnd.Int64N(301-from)
		for _, image := range c.variedImages(t, func() (*Image, error) { return FindDeleted(t.Context(), b, from, through, keys.Span{}) }) {
			var got []*seampb.Item
			must(t, image.Scan(t.Context(), keys.Span{}, func(c *Chunk) error { got = append(got, c.Versions...); return nil }))
			if got, want := listing(got, nil), listing(c.lost(from, through), nil); got != want {
				t.Fatalf("from %d through %d it gives\n%s\nand not\n%s", from, through, got, want)
			}
		}
	}
	for _, period := range [][2]int64{{100, 150}, {250, 400}, {350, 0}, {401, 0}} {
		if _, err := FindDeleted(t.Context(), b, period[0], period[1], keys.Span{}); !errors.Is(err, ErrNotCovered) {
			t.Errorf("the place lacks some changes of %v, and says: %v", period, err)
		}
	}
}

func TestDeletedKeysAreFoundBesideALostRange(t *testing.T) {
	c, b := makeUpCluster(1, 400), InMemory()
	c.place(t, b, Name{0, 100}, Name{100, 200}, Name{0, 200})
	healthy, lost := keys.Span{End: []byte("k20")}, keys.Span{Start: []byte("k20")}
	for _, n := range []Name{{200, 300}, {300, 400}} {
		copier, m := Copy{Name: n, Read: c.read, Enough: func(*seampb.Changes) bool { return false }}, &Manifest{Cluster: "old", Since: n.Since, Timestamp: n.Timestamp}
		spans, err := copier.To(t.Context(), b, healthy, "partial")
		must(t, err)
		m.Spans = append(spans, n.Hole(lost))
		must(t, WritePartial(t.Context(), b, m))
	}
	for _, period := range [][2]int64{{150, 180}, {150, 0}, {150, 250}, {200, 300}, {250, 350}, {390, 0}} {
		image, err := FindDeleted(t.Context(), b, period[0], period[1], healthy)
		must(t, err)
		var got []*seampb.Item
		must(t, image.Scan(t.Context(), healthy, func(c *Chunk) error { got = append(got, c.Versions...); return nil }))
		want := slices.DeleteFunc(c.lost(period[0], cmp.Or(period[1], 400)), func(v *seampb.Item) bool { return lost.Contains(v.Key) })
		if got, want := listing(got, nil), listing(want, nil); got != want {
			t.Errorf("for %v it gives\n%s\nand not\n%s", period, got, want)
		}
	}
	for _, period := range [][2]int64{{150, 250}, {250, 0}} {
		if _, err := FindDeleted(t.Context(), b, period[0], period[1], keys.Span{}); !errors.Is(err, ErrNotCovered) {
			t.Errorf("the place lacks a range's changes of %v, and says: %v", period, err)
		}
	}
}

func TestPruneSparesAHeldTimeForADay(t *testing.T) {
	c, dir := makeUpCluster(1, 300), t.TempDir()
	b, err := Open(dir)
	must(t, err)
	for _, n := range []Name{{0, 100}, {100, 200}, {0, 200}} {
		c.backUp(t, b, n)
	}
	must(t, Hold{At: 150, By: "a restore"}.Take(t.Context(), b, time.Now()))
	must(t, DropLapsedHolds(t.Context(), b, time.Now().Add(holdLasts/2)))
	_, err = Prune(t.Context(), b, 300)
	must(t, err)
	c.requireImage(t, b, 150)
	must(t, DropLapsedHolds(t.Context(), b, time.Now().Add(2*holdLasts)))
	_, err = Prune(t.Context(), b, 300)
	must(t, err)
	if _, err := Find(t.Context(), b, 150); !errors.Is(err, ErrNotCovered) {
		t.Errorf("after the hold has lapsed: %v", err)
	}
}

func TestHoldOutlastsAFullBackupThatEndsDuringTheRestore(t *testing.T) {
	c := makeUpCluster(1, 200)
	b := c.place(t, InMemory(), Name{0, 20}, Name{20, 50}, Name{50, 80})
	im, err := Find(t.Context(), b, 80)
	must(t, err)
	must(t, Hold{At: im.Base()}.Take(t.Context(), b, time.Now()))
	c.backUp(t, b, Name{0, 50})
	_, err = Prune(t.Context(), b, 80)
	must(t, err)
	_, err = im.Verify(t.Context(), keys.Span{})
	must(t, err)
}
