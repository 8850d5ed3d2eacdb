package coordinator

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/seamkv/seam/internal/txn/steps"
)

// Many keys share each hash, and the hashes lie on both sides of where places and their numbers wrap round.
func TestIndexFindsWhatAMapDoes(t *testing.T) {
	random, x, want := rand.New(rand.NewPCG(1, 2)), newIndex(), map[byte]*slot{}
	hash := func(key byte) uint32 { return math.MaxUint32 - 40 + 3*uint32(key/2) }
	for range 5000 {
		if key := byte(random.IntN(100)); want[key] != nil {
			x.remove(want[key])
			delete(want, key)
		} else {
			want[key] = &slot{Extent: steps.Extent{Key: []byte{key}}, hash: hash(key)}
			x.add(want[key])
		}
		for key := range byte(100) {
			if got := x.find(hash(key), []byte{key}); got != want[key] || x.count != len(want) {
				t.Fatalf("key %d has the slot %p among %d, and should have %p among %d", key, got, x.count, want[key], len(want))
			}
		}
	}
}
