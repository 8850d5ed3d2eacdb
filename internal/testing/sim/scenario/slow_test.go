package scenario

import (
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

// A's links slow down, gradually enough for its followers to go on trusting it. Neither has
// the whole log until writes have paused for a round trip, which is over a second.
func TestSlowLeaderLeavesABusyRange(t *testing.T) {
	t.Parallel()
	config := Config()
	config.Still = false // or no store would count as slow
	s := start(t, config)
	do(t, s, "transfer a A")
	var write func()
	write = func() {
		s.Do(&seampb.Request{Write: &seampb.Write{Key: []byte("a"), Mutation: &seampb.Mutation{}}}, time.Second, nil)
		s.After(50*time.Millisecond, write)
	}
	write()
	do(t, s, "slow first A 150ms", "run 1s", "slow then A 300ms", "run 1s", "slow last A 600ms", "run 20s")
	if leaders := do(t, s, "status ^A.*leader"); leaders != "" {
		t.Errorf("the slow store still leads:\n%s", leaders)
	}
}
