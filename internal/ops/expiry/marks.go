package expiry

import (
	"context"
	"sync"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/kv/system"
)

// withMarks runs a step on the marks, as a copy has them.
func (s *Sweeper) withMarks(c *system.Copy, step func(witnessed time.Duration)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	witnessed := s.Witnessed()
	s.marks.Learn(c, witnessed)
	step(witnessed)
}

// KeepMarks has every node time the marks, and the one that leads the first range make and save them.
func (s *Sweeper) KeepMarks(ctx context.Context) {
	for sleep.About(ctx, leastPeriod/2) {
		c, _ := s.View()
		if c == nil {
			continue
		}
		var wanted []keys.Span
		s.withMarks(c, func(witnessed time.Duration) { wanted = s.marks.Wanted(witnessed) })
		if len(s.Led(keys.Only(nil))) == 0 {
			continue
		}
		var reads sync.WaitGroup
		for _, span := range wanted {
			reads.Go(func() { s.mark(ctx, c, span) })
		}
		reads.Wait()
		var update *seampb.SystemUpdate
		if s.withMarks(c, func(witnessed time.Duration) { update = s.marks.Save(witnessed) }); update != nil {
			step, cancel := context.WithTimeout(ctx, stepTimeout)
			_, _ = s.Client.System(step, &seampb.SystemOp{Update: update}) // the next has it all again
			cancel()
		}
	}
}

// mark fails unless every range of the span answers and is open, so no key ages before a restore has ended. The marks that it has go on ageing meanwhile.
func (s *Sweeper) mark(ctx context.Context, c *system.Copy, span keys.Span) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	at := s.Client.Now()
	if client.ReadOpenBoundsOf(ctx, s.Client, at, client.CloseIdle(ctx, s.Client, span, at, at).Runs().Rest(span)...) == nil {
		s.withMarks(c, func(witnessed time.Duration) { s.marks.Add(span, at, witnessed) })
	}
}
