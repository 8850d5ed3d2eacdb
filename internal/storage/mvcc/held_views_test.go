package mvcc

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
)

var heldViewSeeds = flag.Uint64("held-view-seeds", 2, "how many seeds TestHeldViewsMatchTheModel plays")

// A graveyard is a world with enough dead keys for gaps. Its views are read long after they were pinned, and beside other work.
type graveyard struct {
	*world
	readers []func()
	reading sync.WaitGroup
}

const graves = 1200

func TestHeldViewsMatchTheModel(t *testing.T) {
	t.Parallel()
	for seed := range *heldViewSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			g := &graveyard{world: &world{T: t, rnd: rand.New(rand.NewPCG(seed, 1)), fs: vfs.NewMem(), model: model{}}}
			g.open()
			defer func() {
				for len(g.readers) > 0 {
					g.startReader()
				}
				g.reading.Wait()
				check(t, g.e.Close())
			}()
			steps := []func(){
				g.bury, g.revive, g.revive, g.holdScans, g.holdScans, g.holdScans, g.holdExport,
				g.startReader, g.startReader, g.startReader, g.startReader, g.reshape, g.catchUp, g.tidy,
			}
			for range 200 {
				steps[g.rnd.IntN(len(steps))]()
			}
		})
	}
}

func grave(i int) string { return fmt.Sprintf("%02d\x00%02d", i/100, i%100) }

func (g *graveyard) span() keys.Span {
	if g.rnd.IntN(3) == 0 {
		return everything
	}
	first := g.rnd.IntN(graves)
	return span(grave(first), grave(first+1+g.rnd.IntN(graves)))
}

func (g *graveyard) set(i int, live bool) {
	g.last++
	v := Version{Timestamp: g.last}
	if live {
		v.Created, v.Count, v.Value = g.last, 1, fmt.Appendf(nil, "%*d", g.rnd.IntN(1<<g.rnd.IntN(13)), g.last)
	}
	check(g, g.b.Put([]byte(grave(i)), v))
	g.model[grave(i)] = append(g.model[grave(i)], v)
}

func (g *graveyard) bury() {
	first := g.rnd.IntN(graves)
	for i := range g.rnd.IntN(graves / 2) {
		g.set((first+i)%graves, false)
	}
	check(g, g.b.Commit())
}

func (g *graveyard) revive() {
	for range 1 + g.rnd.IntN(3) {
		g.set(g.rnd.IntN(graves), true)
	}
	check(g, g.b.Commit())
}

func (g *graveyard) startReader() {
	if len(g.readers) > 0 {
		i := g.rnd.IntN(len(g.readers))
		g.reading.Go(g.readers[i])
		g.readers = slices.Delete(g.readers, i, i+1)
	}
}

// holdScans makes one scan at once, so that there are gaps whatever the readers' timing.
func (g *graveyard) holdScans() {
	g.pinScan()()
	g.readers = append(g.readers, g.pinScan())
}

func (g *graveyard) pinScan() (read func()) {
	s, at := g.span(), g.last
	if g.rnd.IntN(3) == 0 {
		at = g.readable()
	}
	v := must(g.e.PinForScan(s, g.tombstones))
	want, _ := g.model.scan(s, at)
	scan := v.Scan
	if g.rnd.IntN(2) == 0 {
		scan = v.ReverseScan
		slices.Reverse(want)
	}
	return func() {
		defer v.Close()
		var got []string
		err := scan(at, func(item *seampb.Item) bool {
			got = append(got, describe(item.Key, item))
			runtime.Gosched()
			return true
		})
		if err != nil || !slices.Equal(got, want) {
			g.Errorf("a scan of %v at %d found %d items, which are not the model's %d: %v", s, at, len(got), len(want), err)
		}
	}
}

func (g *graveyard) holdExport() {
	s, size := g.span(), 1+g.rnd.IntN(2000)
	plain, v := must(g.e.Pin(s, g.tombstones)), must(g.e.Pin(s, g.tombstones)).Linger()
	defer plain.Close()
	opts := GCOptions{GCThreshold: g.threshold}
	want, digest := exportAll(g, plain, size), must(plain.Digest(opts))
	opts.MaxKeys = 1 + g.rnd.IntN(100)
	export := func(want [][]byte) {
		for _, chunk := range want {
			if got, _, err := v.Export(size); err != nil || !bytes.Equal(got, chunk) {
				g.Errorf("a lingering view of %v has another chunk: %v", s, err)
				return
			}
			runtime.Gosched()
		}
	}
	early := g.rnd.IntN(len(want))
	export(want[:early])
	g.readers = append(g.readers, func() {
		defer v.Close()
		export(want[early:])
		if got, err := v.Digest(opts); err != nil || got != digest {
			g.Errorf("a lingering view of %v has another digest: %v", s, err)
		}
	})
}

func (g *graveyard) reshape() {
	switch s := g.span(); g.rnd.IntN(6) {
	case 0:
		g.last++
		g.tombstones = g.tombstones.Add(s, g.last)
		for key := range g.model {
			if s.Contains([]byte(key)) {
				g.model[key] = append(g.model[key], Version{Timestamp: g.last})
			}
		}
	case 1:
		g.threshold = g.readable()
		collect(g, g.e, everything, g.tombstones, GCOptions{Closed: g.last, GCThreshold: g.threshold})
		g.tombstones = g.tombstones.DropThrough(g.threshold)
	case 2:
		g.installOverGaps(s)
	default:
		check(g, flush(g.e))
		g.e.Tidy()
	}
}

// installOverGaps has scans prove a span dead, and then brings back what it had.
func (g *graveyard) installOverGaps(s keys.Span) {
	v := must(g.e.Pin(s, g.tombstones)).Linger()
	defer v.Close()
	check(g, g.b.Clear(s))
	check(g, g.b.Commit())
	for i := range graves {
		if key := []byte(grave(i)); s.Contains(key) {
			check(g, g.b.Put(key, Version{Timestamp: 1}))
		}
	}
	check(g, g.b.Commit())
	for range 2 {
		dead := must(g.e.PinForScan(s, Tombstones{}))
		equal(g, len(scan(g, dead, 1)), 0)
		dead.Close()
	}
	g.e.Tidy()
	check(g, g.e.Install(receive(g, g.e, v, s, 4000), s, nil))
}
