package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

// slowAmongMany has stores that feign very many replicas. A has become slow, and has given up its busy range. It returns a key of each of A's idle ones.
func slowAmongMany(t *testing.T) (s *Script, idle []string) {
	t.Parallel()
	config := Config()
	config.Zones, config.Still, config.FeignedReplicas, config.ReconcileShare = 3, false, 11_000, time.Minute
	s = start(t, config)
	for letter := 'b'; letter <= 'z'; letter++ {
		do(t, s, fmt.Sprintf("split %c", letter))
	}
	s.RunFor(5 * time.Minute)
	led := func() (starts []string) {
		for _, info := range s.Nodes[0].Store().Replicas() {
			if start := info.Route.Range.Start; info.Route.Leader == s.Nodes[0].ID() && len(start) > 0 {
				starts = append(starts, string(start))
			}
		}
		slices.Sort(starts)
		return starts
	}
	before := led()
	var write func()
	write = func() {
		s.Do(&seampb.Request{Write: &seampb.Write{Key: []byte(before[0]), Mutation: &seampb.Mutation{}}}, time.Second, nil)
		s.After(10*time.Millisecond, write)
	}
	write()
	s.SlowDisk(s.Nodes[0], 40*time.Millisecond)
	if s.RunFor(10 * time.Second); !s.Nodes[0].Store().Slow() || !slices.Equal(led(), before[1:]) || len(before) < 7 {
		t.Fatalf("A led %q, leads %q, and has the slowness {%v}", before, led(), s.Nodes[0].Store().Slowness())
	}
	return s, before[1:]
}

// One request is less than one a second.
func TestIdleRangeAmongManyLeavesASlowStoreOnceItIsUsed(t *testing.T) {
	s, idle := slowAmongMany(t)
	uses := []string{"put %s 1", "get %s", "add %s 1", "scan %[1]s %[1]s5"}
	for i, key := range idle {
		if len(idle)-i <= 2 { // the others have about their share by now, so the cluster grows calm and its ranges quiet
			s.RunFor(30 * time.Second)
		}
		use, want := fmt.Sprintf(uses[i%len(uses)], key), ledBy(s.Nodes[0])-1
		if do(t, s, use, "run 3s"); ledBy(s.Nodes[0]) != want {
			t.Fatalf("after %q, A leads %d ranges, and not %d", use, ledBy(s.Nodes[0]), want)
		}
	}
}

func TestSlowStoreThatGoesKeepsNoIdleLeaders(t *testing.T) {
	for _, going := range []string{"drain A", "leave A", "stop A", "crash A kill"} {
		t.Run(going, func(t *testing.T) {
			s, _ := slowAmongMany(t)
			if do(t, s, going, "run 5s"); ledBy(s.Nodes[1:]...) != 26 {
				t.Errorf("the others lead %d ranges of 26", ledBy(s.Nodes[1:]...))
			}
		})
	}
}
