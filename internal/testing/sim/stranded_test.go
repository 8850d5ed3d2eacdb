package sim

import (
	"testing"

	"github.com/seamkv/seam/api/seampb"
)

func TestEarlyDropExcusesOnlyTheKeysThatItLeftShort(t *testing.T) {
	t.Parallel()
	on := func(start, end string, generation uint64, stores ...uint64) *seampb.Descriptor {
		d := &seampb.Descriptor{Start: []byte(start), End: []byte(end), Generation: generation}
		for _, store := range stores {
			d.Members = append(d.Members, &seampb.Member{Store: store})
		}
		return d
	}
	drop := earlyDrop{on("c", "m", 5, 1, 2, 3), 3}
	shown := []*seampb.Descriptor{drop.from, on("m", "", 7, 1, 2, 3), on("c", "f", 12, 1, 2, 4)}
	for d, want := range map[*seampb.Descriptor]bool{
		on("c", "m", 7, 1, 2):  true,
		on("c", "", 10, 1, 2):  true,  // merged
		on("f", "m", 14, 1, 2): true,  // split
		on("c", "f", 14, 1, 2): false, // it has had three since
		on("m", "", 9, 1, 2):   false, // a neighbor
		on("c", "m", 3, 1, 2):  false, // before the drop
		on("c", "m", 6, 1, 3):  false, // another change won
	} {
		if drop.leftShort(d, shown) != want {
			t.Errorf("{%v} is excused: %t", d, !want)
		}
	}
}
