package feed

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
)

// history is in the order of pages: by key, and each key's newest first.
type history []*seampb.Item

func (h history) page(read *seampb.Read, most int) *seampb.Changes {
	page := &seampb.Changes{Steps: sparseSteps * leastChanges}
	for _, item := range h {
		switch p := read.Changes.Progress; {
		case !(keys.Span{Start: read.Key, End: read.End}).Contains(item.Key), item.Modified <= read.Changes.Since, item.Modified > read.Timestamp:
		case p != nil && bytes.Equal(item.Key, read.Key) && item.Modified >= p.Before:
		case len(page.Versions) == most:
			page.More, page.Next, page.Progress = true, item.Key, &seampb.Progress{Before: item.Modified + 1}
			return page
		default:
			page.Versions = append(page.Versions, item)
		}
	}
	return page
}

func TestEveryChangeComesOnceAndInOrderInAnyRoom(t *testing.T) {
	loaded := 0
	for seed := range uint64(900) {
		rnd := rand.New(rand.NewPCG(seed, 0))
		step, room := []int64{1, 1000, 1 << 40}[seed%3], 200+rnd.Int64N(8000)
		var h history
		for key := byte('a'); key <= 'z'; key++ {
			for at := int64(20); at > 1; at-- {
				if rnd.IntN(5) == 0 || at == 7 || key == 'h' {
					h = append(h, &seampb.Item{Key: []byte{key}, Modified: at * step})
				}
			}
		}
		want := slices.SortedStableFunc(slices.Values(h), func(a, b *seampb.Item) int { return cmp.Compare(a.Modified, b.Modified) })
		cursor, disk, mostRounds := After(step, keys.Span{}, false), new(fakeDisk), 2*len(h)
		if seed >= 300 { // a round that spills gives nothing out
			disk = &fakeDisk{rnd: rnd, room: rnd.Int64N(100_000), failures: rnd.IntN(20)}
			cursor.Scratch, mostRounds = disk.open, 2*mostRounds
		}
		for rounds := 0; cursor.Through() < 20*step; rounds++ {
			r := cursor.Begin(20*step, func(size int64) bool { return size <= room })
			reads := []*seampb.Read{r.Read(r.Span)}
			if r.Loaded {
				reads, loaded = nil, loaded+1
			} else if middle := []byte("m"); bytes.Compare(r.Span.Start, middle) < 0 {
				reads = []*seampb.Read{r.Read(keys.Span{Start: r.Span.Start, End: middle}), r.Read(keys.Span{Start: middle})}
			}
			for cmp.Or(reads...) != nil {
				if i := rnd.IntN(len(reads)); reads[i] != nil {
					reads[i] = r.Take(reads[i], h.page(reads[i], 1+rnd.IntN(9)))
				}
				if r.size > room || rounds > mostRounds {
					t.Fatalf("seed %d: round %d holds %d bytes of %d", seed, rounds, r.size, room)
				}
			}
			if rnd.IntN(10) == 0 {
				r.Abandon()
				continue
			}
			changes, checkpoint := r.End()
			if len(changes) > len(want) || !slices.EqualFunc(changes, want[:len(changes)], func(c Change, item *seampb.Item) bool { return c.Item.EqualVT(item) }) {
				t.Fatalf("seed %d: got %v, and the next are %v", seed, changes, want)
			}
			if want = want[len(changes):]; len(want) > 0 && want[0].Modified <= checkpoint {
				t.Fatalf("seed %d: the checkpoint %d came before %v", seed, checkpoint, want[0])
			}
		}
		if len(want) > 0 {
			t.Fatalf("seed %d: %v never came", seed, want)
		} else if disk.files != 0 {
			t.Fatalf("seed %d: %d files are open", seed, disk.files)
		}
	}
	if loaded < 600 {
		t.Errorf("only %d rounds were from a file", loaded)
	}
}

// The next round begins at a key, so it would repeat or miss some.
func TestRoundHasAllOfAKeysChangesAtATimestampOrNone(t *testing.T) {
	for all, want := range map[string]int{"aaa": 3, "aaab": 3, "abbb": 1} {
		r, page := After(1, keys.Span{}, false).Begin(2, func(size int64) bool { return size < 3*itemBytes }), new(seampb.Changes)
		for _, key := range []byte(all) {
			page.Versions = append(page.Versions, &seampb.Item{Key: []byte{key}, Modified: 2})
		}
		r.Take(r.Read(r.Span), page)
		if changes, _ := r.End(); len(changes) != want {
			t.Errorf("of %s it has %d", all, len(changes))
		}
	}
}

func TestChosenCheckpointsAreRound(t *testing.T) {
	if _, checkpoint := After(1, keys.Span{}, false).Begin(1<<60, nil).End(); seampb.Round(checkpoint) != checkpoint {
		t.Errorf("the checkpoint is %d", checkpoint)
	}
}
