package hedge

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestFirst(t *testing.T) {
	// Each node answers (a), fails (f) or is silent (s). There are three seconds and a half.
	for _, c := range []struct {
		nodes            string
		answer, failures int
		took             time.Duration
	}{
		{"aa", 0, 0, 0},
		{"ffa", 2, 0, 0},
		{"sfsa", 3, 0, 2 * time.Second},
		{"ff", 0, 2, 0},
		{"ssssa", 0, 4, 3500 * time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 3500*time.Millisecond)
			defer cancel()
			began := time.Now()
			answer, failures := First(ctx, len(c.nodes), time.Second, func(ctx context.Context, i int) (int, error) {
				switch c.nodes[i] {
				case 'a':
					return i, nil
				case 's':
					<-ctx.Done()
				}
				return 0, errors.New("no answer")
			})
			if took := time.Since(began); answer != c.answer || len(failures) != c.failures || took != c.took {
				t.Errorf("%s: node %d answered after %v, with %d failures", c.nodes, answer, took, len(failures))
			}
		})
	}
}
