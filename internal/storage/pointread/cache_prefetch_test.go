package pointread

import (
	"math/rand/v2"
	"strconv"
	"sync"
	"testing"
)

// The ring is small, so most of the links that Prefetch follows lead into other keys' values.
func TestPrefetchSurvivesWhateverIsWrittenMeanwhile(t *testing.T) {
	const keys, writes = 200, 50_000
	c, done := NewCache(32<<10), make(chan struct{})
	var readers sync.WaitGroup
	readers.Go(func() {
		for group := make([]Sought, 16); ; c.Prefetch(group) {
			select {
			case <-done:
				return
			default:
			}
			for i := range group {
				group[i] = Sought{Hash: Hash([]byte(strconv.Itoa(rand.IntN(keys)))), At: rand.Int64N(writes)}
			}
		}
	})
	noise := rand.NewChaCha8([32]byte{})
	for ts := range int64(writes) {
		key, value := []byte(strconv.Itoa(rand.IntN(1+rand.IntN(keys)))), make([]byte, rand.IntN(300))
		noise.Read(value)
		c.Committed(Hash(key), key, ts+1, value, false)
		if got, found, _ := c.Get(Hash(key), key, writes, nil); got != ts+1 || string(found) != string(value) {
			t.Errorf("the version at %d was read as that of %d", ts+1, got)
			break
		}
	}
	close(done)
	readers.Wait()
}
