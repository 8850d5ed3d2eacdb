package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
)

// A madeUpCluster has one write at each timestamp, by key and newest first. Each has a record.
type madeUpCluster struct {
	rnd    *rand.Rand
	memory *rand.Rand // draws the sorted copies, which are no part of the story
	writes []*seampb.Item
	files  int
}

func makeUpCluster(seed uint64, writes int) *madeUpCluster {
	c := &madeUpCluster{rnd: rand.New(rand.NewPCG(seed, 0)), memory: rand.New(rand.NewPCG(seed, 1))}
	for ts := int64(writes); ts > 0; ts-- {
		w := &seampb.Item{Key: fmt.Appendf(nil, "k%02d", c.rnd.IntN(40)), Modified: ts}
		if c.rnd.IntN(4) > 0 {
			w.Value, w.Created, w.Version = fmt.Append(nil, ts), 1, ts
		}
		c.writes = append(c.writes, w)
	}
	slices.SortStableFunc(c.writes, func(a, b *seampb.Item) int { return bytes.Compare(a.Key, b.Key) })
	return c
}

func (c *madeUpCluster) changes(span keys.Span, n Name) *seampb.Changes {
	page, seen := new(seampb.Changes), map[string]bool{}
	for _, w := range c.writes {
		if !span.Contains(w.Key) || w.Modified > n.Timestamp || w.Modified <= n.Since {
			continue
		}
		if !n.Full() || !seen[string(w.Key)] && !w.Deleted() {
			page.Versions = append(page.Versions, w)
		}
		seen[string(w.Key)] = true
		page.Records = append(page.Records, &seampb.RequestRecord{Key: w.Key, Id: fmt.Appendf(nil, "%016d", w.Modified), Timestamp: w.Modified + 50, Data: []byte{1}, Committed: w.Modified})
	}
	return page
}

// read has ranges of a few keys. Those from k30 on are in doubt.
func (c *madeUpCluster) read(_ context.Context, read *seampb.Read) (*seampb.Changes, error) {
	span := keys.Span{Start: read.Key, End: read.End}
	for i := 35; i > 0; i -= 5 {
		if bound := fmt.Appendf(nil, "k%02d", i); bytes.Compare(bound, span.Start) > 0 && span.Contains(bound) {
			span.End = bound
		}
	}
	page := c.changes(span, Name{read.Changes.Since, read.Timestamp})
	if page.More, page.Next = !bytes.Equal(span.End, read.End), span.End; string(read.Key) >= "k30" {
		page.Doubt, page.Intact = 7, intactAt(read.Key)
	}
	return page, nil
}

func intactAt(doubtful []byte) int64 {
	if string(doubtful) < "k35" {
		return 5
	}
	return 3
}

// backUp copies some keys twice, as when one owner has been taken for dead, and goes on from what it finds.
func (c *madeUpCluster) backUp(t *testing.T, b Bucket, n Name) {
	copier := Copy{Name: n, Read: c.read, Enough: func(*seampb.Changes) bool { return c.rnd.IntN(3) == 0 }}
	write := func(span keys.Span) []*Span {
		c.files++
		spans, err := copier.To(t.Context(), b, span, fmt.Sprint(c.files))
		must(t, err)
		return spans
	}
	for range 3 {
		write(keys.Span{Start: fmt.Appendf(nil, "k%02d", c.rnd.IntN(40))})
	}
	spans, err := Copied(t.Context(), b, n)
	must(t, err)
	for _, gap := range Gaps(spans) {
		for more := true; more; more = !bytes.Equal(gap.Start, gap.End) {
			spans = append(spans, write(gap)...)
			gap.Start = spans[len(spans)-1].End
		}
	}
	system := []*seampb.SystemRecord{{Key: "settings", Value: fmt.Append(nil, n.Timestamp)}, {Key: AuditPrefix + fmt.Sprint(n.Timestamp), Value: []byte{1}}}
	must(t, WriteManifest(t.Context(), b, &Manifest{Cluster: "old", Since: n.Since, Timestamp: n.Timestamp, Spans: spans, System: system}))
}

func listing(versions []*seampb.Item, records []*seampb.RequestRecord) string {
	var lines []string
	for _, r := range records {
		lines = append(lines, fmt.Sprintf("%s has %s", r.Key, r.Id))
	}
	slices.Sort(lines)
	for _, v := range versions {
		lines = append(lines, fmt.Sprintf("%s=%s at %d", v.Key, v.Value, v.Modified))
	}
	return strings.Join(lines, "\n")
}

func (c *madeUpCluster) requireImage(t *testing.T, b Bucket, at int64) {
	t.Helper()
	for _, image := range c.variedImages(t, func() (*Image, error) { return Find(t.Context(), b, at) }) {
		c.requireContents(t, image, at)
	}
}

func (c *madeUpCluster) requireContents(t *testing.T, image *Image, at int64) {
	t.Helper()
	spans := []keys.Span{{}, keys.Prefix([]byte("k1"))}
	for _, s := range image.Outline().Spans {
		if spans = append(spans, s.Bounds()); (s.Doubt != 0) != (string(s.Start) >= "k30") {
			t.Fatalf("the span %v has the doubt %d", s.Bounds(), s.Doubt)
		}
		for _, key := range [][]byte{[]byte("k30"), []byte("k34"), []byte("k35"), []byte("k39")} {
			if s.Bounds().Contains(key) && s.Intact != intactAt(key) {
				t.Fatalf("%s is intact up to %d", key, s.Intact)
			}
		}
	}
	for _, span := range spans {
		var got Chunk
		must(t, image.Scan(t.Context(), span, func(c *Chunk) error {
			got.Versions, got.Records = append(got.Versions, c.Versions...), append(got.Records, c.Records...)
			return nil
		}))
		want := c.changes(span, Name{Timestamp: at})
		if got, want := listing(got.Versions, got.Records), listing(want.Versions, want.Records); got != want {
			t.Fatalf("at %d, %v has\n%s\nand not\n%s", at, span, got, want)
		}
	}
}

// The timeline has a fork, a full backup beside the changes, a gap, and changes whose parent is missing.
var madeUpTimeline = []Name{{0, 20}, {20, 50}, {20, 45}, {50, 80}, {0, 80}, {80, 81}, {81, 120}, {130, 140}, {0, 150}, {150, 200}}

func (c *madeUpCluster) timeline(t *testing.T) Bucket {
	b := InMemory()
	must(t, Claim(t.Context(), b, "old"))
	for _, n := range madeUpTimeline {
		c.backUp(t, b, n)
	}
	return b
}

func TestEveryCoveredTimeIsRestoredAndNoOther(t *testing.T) {
	c := makeUpCluster(1, 200)
	b := c.timeline(t)
	for at := int64(1); at < 210; at++ {
		if 20 <= at && at <= 120 || 150 <= at && at <= 200 {
			c.requireImage(t, b, at)
		} else if _, err := Find(t.Context(), b, at); !errors.Is(err, ErrNotCovered) {
			t.Fatalf("at %d: %v", at, err)
		}
	}
	timeline, err := ReadTimeline(t.Context(), b)
	if got := fmt.Sprint(timeline.Stretches()); err != nil || got != "[{20 120} {150 200}]" {
		t.Error(got, err)
	}
	image, err := Find(t.Context(), b, 100)
	must(t, err)
	system := map[string]string{}
	for _, r := range image.Outline().System {
		system[r.Key] += string(r.Value)
	}
	if !maps.Equal(system, map[string]string{"settings": "120", "audit/80": "\x01", "audit/81": "\x01", "audit/120": "\x01"}) {
		t.Errorf("the system records are %q", system)
	}
	if id := image.Outline().ID(); TimeIn(id, "old") != 100 {
		t.Error("the ID does not tell the time")
	}
}

func TestPruningKeepsEveryLaterTime(t *testing.T) {
	for keepFrom, oldest := range map[int64]int64{1: 20, 47: 20, 79: 20, 80: 80, 120: 80, 121: 150, 200: 150, 999: 150} {
		c := makeUpCluster(uint64(keepFrom), 200)
		b := c.timeline(t)
		_, err := Prune(t.Context(), b, keepFrom)
		must(t, err)
		timeline, err := ReadTimeline(t.Context(), b)
		if err != nil || timeline[0] != (Name{Timestamp: oldest}) {
			t.Fatalf("keeping %d leaves %v, %v", keepFrom, timeline, err)
		}
		for _, n := range timeline {
			c.requireImage(t, b, n.Timestamp)
		}
		files, _ := b.List(t.Context(), dataPrefix)
		if n, _, _ := nameIn(slices.Min(files), dataPrefix); n.Timestamp != oldest {
			t.Errorf("keeping %d leaves %s", keepFrom, slices.Min(files))
		}
	}
}

func TestPruningSparesWhatADamagedBackupWouldReplace(t *testing.T) {
	c := makeUpCluster(1, 200)
	b := c.timeline(t)
	m, err := ReadNamed(t.Context(), b, Name{Timestamp: 150})
	must(t, errors.Join(err, b.Delete(t.Context(), m.Spans[0].File)))
	if deleted, err := Prune(t.Context(), b, 200); deleted > 0 || !errors.Is(err, fs.ErrNotExist) {
		t.Fatal(deleted, err)
	}
	c.requireImage(t, b, 100)
}

func TestAPlaceIsOneClusters(t *testing.T) {
	b, salvaged := InMemory(), InMemory()
	writeSample(t, salvaged, "one")
	must(t, errors.Join(Claim(t.Context(), b, "one"), Claim(t.Context(), b, "one")))
	if Claim(t.Context(), b, "two") == nil || Claim(t.Context(), salvaged, "one") == nil {
		t.Error("a place that was in use was claimed")
	}
}
