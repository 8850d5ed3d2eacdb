package feed

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
)

// A fakeDisk fails so many calls in a thousand.
type fakeDisk struct {
	rnd      *rand.Rand
	room     int64
	failures int

	files      int
	used, read int64
}

type fakeFile struct {
	*fakeDisk
	data []byte
}

func (d *fakeDisk) fault() error {
	if d.failures > 0 && d.rnd.IntN(1000) < d.failures {
		return errors.New("the disk has failed")
	}
	return nil
}

func (d *fakeDisk) open() (File, error) {
	if err := d.fault(); err != nil {
		return nil, err
	}
	d.files++
	return &fakeFile{fakeDisk: d}, nil
}

func (f *fakeFile) Room() int64 { return f.room - f.used }

func (f *fakeFile) Append(data []byte) (int64, int, error) {
	if int64(len(data)) > f.Room() {
		return 0, 0, errors.New("the disk is full")
	}
	f.data, f.used = append(f.data, data...), f.used+int64(len(data))
	return int64(len(f.data) - len(data)), len(data), f.fault()
}

func (f *fakeFile) Read(offset int64, length int, buf []byte) ([]byte, error) {
	f.read += int64(length)
	return append(buf[:0], f.data[offset:][:length]...), f.fault()
}

func (f *fakeFile) Close() { f.files, f.used = f.files-1, f.used-int64(len(f.data)) }

// catchUp reads a backlog of keys that were written in random order, so that each round passes over all of them. Change i is at the time of i.
func catchUp(t *testing.T, backlog int, timeOf func(i int) int64, disk *fakeDisk) (steps, sent int) {
	const room, pageItems = 512 << 10, 50
	items := make([]*seampb.Item, backlog)
	for key, i := range rand.New(rand.NewPCG(1, 2)).Perm(backlog) {
		items[key] = &seampb.Item{Key: binary.BigEndian.AppendUint32(nil, uint32(key)), Modified: timeOf(i), Version: int64(i)}
	}
	cursor, next := After(Grain, keys.Span{}, false), int64(0)
	cursor.Scratch = disk.open
	for latest := timeOf(backlog); cursor.Through() < latest; {
		r := cursor.Begin(latest, func(size int64) bool { return size <= room })
		for read := r.Read(r.Span); read != nil && !r.Loaded; {
			i, _ := slices.BinarySearchFunc(items, read.Key, func(item *seampb.Item, key []byte) int { return bytes.Compare(item.Key, key) })
			page := new(seampb.Changes)
			for ; i < backlog && len(page.Versions) < pageItems; i++ {
				if page.Steps++; read.Changes.Since < items[i].Modified && items[i].Modified <= read.Timestamp {
					page.Versions = append(page.Versions, items[i])
				}
			}
			if i < backlog {
				page.More, page.Next = true, items[i].Key
			}
			steps, sent, read = steps+int(page.Steps), sent+len(page.Versions), r.Take(read, page)
		}
		if r.Size() > room {
			t.Fatalf("a round holds %d bytes", r.Size())
		}
		changes, _ := r.End()
		for _, c := range changes {
			if next++; c.Item.Version != next-1 {
				t.Fatalf("change %d came in place of %d", c.Item.Version, next-1)
			}
		}
	}
	if next != int64(backlog) || disk.files != 0 {
		t.Fatalf("%d changes came, and %d files are open", next, disk.files)
	}
	return steps, sent
}

func TestAChangeCostsNoMoreInALargerBacklog(t *testing.T) {
	for name, timeOf := range map[string]func(int) int64{
		"steady":          func(i int) int64 { return int64(2+i) * Grain },
		"after idle days": func(i int) int64 { return 1<<47 + int64(i)*Grain/8 },
		"slowing":         func(i int) int64 { return 2*Grain + int64(i+1)*int64(i+1)*1000 },
	} {
		var costs []float64
		for _, backlog := range []int{20_000, 200_000} {
			steps, sent := catchUp(t, backlog, timeOf, &fakeDisk{room: 1 << 30})
			if costs = append(costs, float64(steps)/float64(backlog)); sent > 3*backlog {
				t.Errorf("%s: the ranges sent %d changes for %d", name, sent, backlog)
			}
		}
		if t.Log(name, costs); costs[1] > 1.5*costs[0] || costs[1] > 20 {
			t.Errorf("%s: a change took %.1f steps, and %.1f in ten times the backlog", name, costs[0], costs[1])
		}
	}
}

func TestASmallDiskStillHelps(t *testing.T) {
	const backlog = 100_000
	timeOf := func(i int) int64 { return int64(2+i) * Grain }
	without, _ := catchUp(t, backlog, timeOf, &fakeDisk{})
	if with, _ := catchUp(t, backlog, timeOf, &fakeDisk{room: 2 << 20}); with > without/3 {
		t.Errorf("it took %d steps, and %d with no disk", with, without)
	}
}

func TestASpilledChangeIsWhole(t *testing.T) {
	item := &seampb.Item{Key: []byte("k"), Value: []byte("new"), Modified: 9, Created: 3, Version: 2}
	for _, previous := range []*seampb.Item{nil, {Modified: 3, Created: 3, Version: 1}} {
		stored, rest := cutChange(append(appendChange(nil, Change{item, previous, 1<<16 | 7, 9}), '!'))
		c, err := stored.decode()
		if err != nil || string(rest) != "!" || !c.Item.EqualVT(item) || !c.Previous.EqualVT(previous) || c.Place != 1<<16|7 || c.modified != 9 {
			t.Errorf("it came back as %v before %q: %v", c, rest, err)
		}
	}
}
