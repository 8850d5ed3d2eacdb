package admin

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/seamkv/seam/internal/base/sleep"
)

// turns deals out a restore's work. A node that has failed gets none until it is well again, so it costs one wait, and not one for each turn.
type turns struct {
	// lifetime bounds the wait for such a node, and answers asks it.
	lifetime context.Context
	answers  func(addr string) bool
	// idle has a node's address once for each more piece of work that it can take.
	idle chan string

	mu sync.Mutex
	// benched has the nodes that get no work, and how many turns each has missed.
	benched map[string]int
}

func newTurns(lifetime context.Context, addresses []string, answers func(addr string) bool) *turns {
	t := &turns{lifetime: lifetime, answers: answers, idle: make(chan string, loadsAtOnce*len(addresses)), benched: map[string]int{}}
	for i := range cap(t.idle) {
		t.idle <- addresses[i%len(addresses)]
	}
	return t
}

// take returns a node that is free, or "" if none comes in time. Its turn must be given back.
func (t *turns) take(ctx context.Context, within time.Duration) string {
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	for {
		select {
		case <-ctx.Done():
			return ""
		case addr := <-t.idle:
			if !t.misses(addr) {
				return addr
			}
		}
	}
}

func (t *turns) giveBack(addr string) { t.idle <- addr }

// misses keeps a turn of a benched node for its return.
func (t *turns) misses(addr string) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	_, benched := t.benched[addr]
	if benched {
		t.benched[addr]++
	}
	return benched
}

// unbenched returns those of some nodes that get work.
func (t *turns) unbenched(addresses []string) []string {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(addresses), func(addr string) bool {
		_, benched := t.benched[addr]
		return benched
	})
}

// bench gives a node no work for a while, and then until it answers.
func (t *turns) bench(addr string, least time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if _, benched := t.benched[addr]; benched {
		return
	}
	t.benched[addr] = 0
	go func() {
		for pause := least; sleep.For(t.lifetime, pause) && !t.answers(addr); {
			pause = restorePause
		}
		t.mu.Lock()
		defer t.mu.Unlock()
		for range t.benched[addr] {
			t.giveBack(addr)
		}
		delete(t.benched, addr)
	}()
}
