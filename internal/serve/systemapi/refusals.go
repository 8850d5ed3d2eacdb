package systemapi

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/seamkv/seam/api/seampb"
)

// On each node, one certificate's refusals of one kind make refusalsAtOnce entries, and then one in refusalEvery. That one counts those between.
const refusalsAtOnce, refusalEvery = 10, 5 * time.Second

// refusals are those of one certificate and kind.
type refusals struct {
	mu    sync.Mutex
	turns *rate.Limiter
	// waiting counts those that the next entry stands for.
	waiting int
}

// AuditRefusal has a request that was refused for lack of rights logged, and written soon. It never waits, and may not call detail.
// Nothing has changed, so unlike an action's the entry is lost if the node stops at once.
func (s *Service) AuditRefusal(by *seampb.Actor, what string, detail func() string) {
	key := [2]string{by.Name, what}
	known, found := s.refusals.Load(key)
	if !found {
		known, _ = s.refusals.LoadOrStore(key, &refusals{turns: rate.NewLimiter(rate.Every(refusalEvery), refusalsAtOnce)})
	}
	r := known.(*refusals)
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.waiting > 0 {
		r.waiting++
		return
	}
	text, delay := detail(), r.turns.Reserve().Delay()
	if delay > 0 {
		r.waiting = 1
	}
	time.AfterFunc(delay, func() {
		if delay > 0 {
			r.mu.Lock()
			if r.waiting > 1 {
				text += fmt.Sprintf(", and %d more", r.waiting-1)
			}
			r.waiting = 0
			r.mu.Unlock()
		}
		e := s.entry(by, "refused "+what, text)
		s.log("refused a request", e)
		s.unwritten.add(Refusals, actionRecord(Refusals, e, rand.Uint64()))
	})
}
