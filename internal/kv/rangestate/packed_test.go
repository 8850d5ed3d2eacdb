package rangestate

import (
	"bytes"
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/wire"
)

func TestPackedStateIsEqualAndItsPartsGrowApart(t *testing.T) {
	for members := range uint64(6) {
		for _, size := range []int{0, 1, 48, 49, 96, 97} {
			s := &wire.RangeState{Range: &seampb.Descriptor{Id: 7, Start: bytes.Repeat([]byte("a"), size), End: bytes.Repeat([]byte("b"), size)}, Incarnations: &wire.Incarnations{}, Parent: 3}
			for i := range members {
				s.Range.Members = append(s.Range.Members, &seampb.Member{Store: 10 + i, Replica: 1 + i})
				s.Incarnations.Set(1+i, 20+i)
			}
			want := wire.Encode(s)
			p := Pack(s)
			_ = append(p.Range.Start, 'x')
			edited := p.edit()
			edited.Incarnations.Set(1, 99)
			edited.Range.Members = append(edited.Range.Members, &seampb.Member{})
			if edited.Range.Members[0].Store++; !bytes.Equal(wire.Encode(p), want) || !bytes.Equal(wire.Encode(s), want) {
				t.Errorf("with %d members and keys of %d bytes, %v has become %v", members, size, s, p)
			}
		}
	}
}
