package mvcc

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Version n has the nonce n modulo a number, so that some nonces recur.
func TestReplaysOfAHotKeyShareOneSearch(t *testing.T) {
	const distinct = 700
	b, key, rnd := openEngine(t, vfs.NewMem()).NewBatch(), []byte("house"), rand.New(rand.NewPCG(1, 1))
	latest, indexed := map[uint64]int64{}, 0
	for ts := int64(1); ts <= 2000; ts++ {
		nonce, after := rnd.Uint64N(distinct), rnd.Int64N(ts)
		want := latest[nonce]
		if want <= after {
			want = 0
		}
		indexed += len(b.nonces)
		equal(t, must(b.FindNonce(key, nonce, after)), want)
		b.Put(key, Version{Timestamp: ts, Created: 1, Count: ts, Nonce: uint64(ts % distinct), Value: []byte("1")})
		if latest[uint64(ts%distinct)] = ts; ts%300 == 0 {
			check(t, b.Commit())
		}
	}
	if indexed < 1800 {
		t.Errorf("only %d searches had the index", indexed)
	}
}
