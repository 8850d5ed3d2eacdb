//go:build !race

package sim

import (
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/settings"
)

func TestFloodedRangeGivesOutTimestampsThatADoubleHolds(t *testing.T) {
	t.Parallel()
	const callers, writes = 2000, 45_000
	c := New(Config{Nodes: 3, Settings: settings.Default(), Still: true, Keys: []string{"a", "z"}, Mistakes: true})
	defer c.Close()
	c.RunFor(10 * time.Second) // in which it reaches that version
	sent, answered := 0, 0
	c.require(mutate("a", &seampb.Mutation{Kind: seampb.Mutation_PUT}))
	var send func()
	send = func() {
		if sent++; sent > writes {
			return
		}
		c.unjudged(mutate("a", &seampb.Mutation{Kind: seampb.Mutation_PUT}), progressLimit, func(r *seampb.Response) {
			if at := r.Timestamp; r.Error != nil || int64(float64(at)) != at || at%6400 != 0 || at-c.Clock() > int64(155*time.Millisecond) {
				c.Failf("write %d got%s when the clock showed %d", answered, fields(r), c.Clock())
			}
			answered++
			send()
		})
	}
	for range callers {
		send()
	}
	if !c.RunUntil(progressLimit, func() bool { return answered == writes }) {
		t.Fatalf("%d writes were answered: %v", answered, c.Err())
	}
}
