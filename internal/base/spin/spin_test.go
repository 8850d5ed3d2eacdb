package spin

import (
	"sync"
	"testing"
	"time"
)

func TestMutexExcludesThoughItsHolderOutlastsThePatience(t *testing.T) {
	const callers, turns = 4, 2000
	var m Mutex
	var all sync.WaitGroup
	count := 0
	for range callers {
		all.Go(func() {
			for i := range turns {
				m.Lock()
				seen := count
				if i%500 == 0 {
					time.Sleep(10 * patience)
				}
				count = seen + 1
				m.Unlock()
			}
		})
	}
	if all.Wait(); count != callers*turns {
		t.Errorf("%d turns were counted, want %d", count, callers*turns)
	}
}
