package system

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
)

// Whatever is set and dropped, each key has what it was last given, and ranges are cut just where that changes.
func TestPoliciesAgainstAModel(t *testing.T) {
	rnd, bounds := rand.New(rand.NewPCG(1, 1)), [][]byte{nil, {'a'}, {'a', 0}, {'b'}, {'c'}, {'d'}, nil}
	var (
		ps       Policies
		replicas [6]uint32
		zones    [6]string
	)
	for range 20_000 {
		from := rnd.IntN(6)
		to := from + 1 + rnd.IntN(6-from)
		n, zone, kind := []uint32{0, 3, 5}[rnd.IntN(3)], []string{"", "x"}[rnd.IntN(2)], rnd.IntN(2)
		ps = ps.Edit(keys.Span{Start: bounds[from], End: bounds[to]}, func(p *seampb.Policy) {
			if kind == 0 {
				p.Replicas = n
			} else {
				p.LeaderZone = zone
			}
		})
		for i := from; i < to; i++ {
			if kind == 0 {
				replicas[i] = n
			} else {
				zones[i] = zone
			}
		}
		var cuts [][]byte
		usual := []int{3, 5}[rnd.IntN(2)]
		for i := range replicas {
			five := replicas[i] == 5 || replicas[i] == 0 && usual == 5 || i == 0 && (usual == 5 || slices.Contains(replicas[:], 5))
			cut := i > 0 && (replicas[i] != replicas[i-1] || zones[i] != zones[i-1])
			if got := ps.For(keys.Span{Start: bounds[i], End: bounds[i+1]}, usual); (got.Replicas == 5) != five || got.LeaderZone != zones[i] || ps.CutAt(bounds[i]) != cut {
				t.Fatalf("piece %d of %v has %v among %v and %q", i, ps, got, replicas, zones)
			}
			if cut {
				cuts = append(cuts, bounds[i])
			}
		}
		if got := ps.Cuts(keys.Span{}); !slices.EqualFunc(got, cuts, bytes.Equal) || !ps.WellFormed() {
			t.Fatalf("%v has the cuts %q, not %q", ps, got, cuts)
		}
	}
}

func TestPoliciesAreBounded(t *testing.T) {
	var ps Policies
	for i := range byte(3) {
		ps = ps.Edit(keys.Prefix(bytes.Repeat([]byte{i}, keys.MaxKeySize)), func(p *seampb.Policy) { p.Replicas = 5 })
	}
	if _, err := new(Copy).SetPolicies(ps); !errors.Is(err, ErrTooManyPolicies) || ps.WellFormed() {
		t.Errorf("24 KiB of policies got %v", err)
	}
}
