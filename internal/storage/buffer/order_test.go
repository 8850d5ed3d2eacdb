package buffer

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestOrderAgreesWithASortedList(t *testing.T) {
	for seed := range uint64(30) {
		random, b := rand.New(rand.NewPCG(seed, 0)), New(4<<20, 0)
		prefix, letters, longest := bytes.Repeat([]byte{'p'}, random.IntN(70)), 1+random.IntN(4), 1+random.IntN(30)
		var want []uint32
		for range 6000 {
			key := slices.Clone(prefix[:len(prefix)-random.IntN(50)/49*random.IntN(len(prefix)+1)])
			for range 1 + random.IntN(longest) {
				key = append(key, "\x00\xffab"[random.IntN(letters)])
			}
			want = append(want, b.Next())
			b.Add(Set, key, nil)
			if random.IntN(1+int(seed)*20) == 0 { // a reader sorts one leaf
				b.Publish()
				c := b.Cursor(nil)
				if c.Seek(key); !bytes.Equal(c.Key, key) || c.offset() != want[len(want)-1] {
					t.Fatalf("seed %d: a search for %q found %q", seed, key, c.Key)
				}
			}
		}
		if !isInOrder(b, want) {
			t.Fatalf("seed %d: the items are out of order", seed)
		}
	}
}

// isInOrder reports whether the buffer's order has just some items, as a sort would have them.
func isInOrder(b *Buffer, items []uint32) bool {
	b.Publish()
	b.Sort()
	var got []uint32
	for _, l := range b.order.leaves {
		b.sortLeaf(l)
		got = append(got, l.offsets...)
	}
	slices.SortFunc(items, func(x, y uint32) int { return compareItems(b.Item(x).Key(), x, b.Item(y).Key(), y) })
	return slices.Equal(got, items)
}

func TestRunsThatCrossLeavesAreInOrder(t *testing.T) {
	random, b := rand.New(rand.NewPCG(1, 0)), New(4<<20, 0)
	var items []uint32
	for range 200 {
		from, step := 5000+random.IntN(5000), random.IntN(5)-2
		for i := range random.IntN(700) {
			items = append(items, b.Next())
			b.Add(Set, fmt.Appendf(nil, "journal/%06d", from+i*step), nil)
		}
	}
	if !isInOrder(b, items) {
		t.Fatal("the items are out of order")
	}
}

// BenchmarkOrder has a ledger's keys, and empties the processor's cache between two calls of Sort, as a node's other work does.
func BenchmarkOrder(b *testing.B) {
	const items, atOnce = 1 << 20, 1024
	random, value, other := rand.New(rand.NewPCG(1, 0)), make([]byte, 200), make([]byte, 4<<20)
	var buffer *Buffer
	b.StopTimer()
	for i := range b.N {
		if i%items == 0 {
			buffer = New(300*items, 0)
		}
		account := uint64(math.Pow(1e7, random.Float64())) * 7_654_321 % 1e7
		key := fmt.Appendf(nil, "ledger/0123456789abcdef/acct/%010d\x00\x01v", account)
		if buffer.Add(Set, binary.BigEndian.AppendUint64(key, ^uint64(i*5000)), value); i%atOnce == atOnce-1 {
			buffer.Publish()
			for j := range len(other) / 64 {
				other[64*j]++
			}
			b.StartTimer()
			buffer.Sort()
			b.StopTimer()
		}
	}
}
