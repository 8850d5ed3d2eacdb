package enginefs

import (
	"sync"
	"time"
)

// longestBackoff ends a backoff that End does not.
const longestBackoff = 2 * time.Second

// Backoff holds compactions back from one's failure until End. Pebble
// would try again at once, thousands of times a second.
type Backoff struct {
	mu sync.Mutex
	// over is nil unless compactions are held back.
	over chan struct{}
	// allowed is not set while Pebble opens or closes, as it then waits for its compactions.
	allowed bool
}

// Allow lets Begin have an effect.
func (b *Backoff) Allow() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.allowed = true
}

// Begin is told that a compaction has failed.
func (b *Backoff) Begin() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.over == nil && b.allowed {
		b.over = make(chan struct{})
	}
}

// End lets compactions try again.
func (b *Backoff) End(forGood bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.over != nil {
		close(b.over)
	}
	b.over, b.allowed = nil, b.allowed && !forGood
}

func (b *Backoff) wait() {
	b.mu.Lock()
	over := b.over
	b.mu.Unlock()
	if over != nil {
		select {
		case <-over:
		case <-time.After(longestBackoff):
		}
	}
}
