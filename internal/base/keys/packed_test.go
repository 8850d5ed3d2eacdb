package keys

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestFloorAgreesWithComparingWholeKeys(t *testing.T) {
	rnd := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		// Few letters, so that keys tie in their heads, end within them, and begin each other.
		stem := bytes.Repeat([]byte{1}, rnd.IntN(12))
		random := func() []byte {
			key := slices.Clone(stem[:len(stem)-rnd.IntN(len(stem)+1)*(rnd.IntN(8)/7)])
			for range rnd.IntN(12) {
				key = append(key, byte(rnd.IntN(9)/4))
			}
			return key
		}
		list := [][]byte{nil}
		for range rnd.IntN(10) {
			list = append(list, random())
		}
		slices.SortFunc(list, bytes.Compare)
		list = slices.CompactFunc(list, bytes.Equal)
		p := pack(len(list), func(i int) []byte { return list[i] })
		for _, key := range append([][]byte{random(), random(), random()}, list...) {
			after, found := slices.BinarySearchFunc(list, key, bytes.Compare)
			if got := p.floor(key, false); found && got != after || !found && got != after-1 || len(key) > 0 && p.floor(key, true) != after-1 {
				t.Fatalf("%v in %v: got %d, and %d if strict", key, list, got, p.floor(key, true))
			}
		}
	}
}
