package mvcc

import (
	"testing"

	"github.com/seamkv/seam/internal/base/keys"
)

func TestTombstoneKeepsItsPlace(t *testing.T) {
	left, right := keys.Span{End: []byte("m")}, keys.Span{Start: []byte("m")}
	plain := Tombstones{}.Add(keys.Span{}, 5)
	if format := plain.Encode()[0]; format != tombstonesFormat {
		t.Errorf("tombstones with no place are in format %d, which an earlier build cannot read", format)
	}
	both := plain.AddPlaced(keys.Span{}, 7, 300)
	got, err := DecodeTombstones(both.Clip(left).Join(both.Clip(right)).Encode())
	if err != nil {
		t.Fatal(err)
	}
	for at, want := range map[int64]uint16{5: 0, 7: 300} {
		if place := got.latestOver([]byte("z"), at).place; place != want {
			t.Errorf("the one at %d has the place %d, want %d", at, place, want)
		}
	}
}
