//go:build system

package node_test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
)

// The disks name their machines, so each cut has a founding of its own.
func TestThreeNodesEndWholeWhicheverFileAPowerCutComesBefore(t *testing.T) {
	t.Parallel()
	const steps = 12
	var idle sync.WaitGroup // they mostly wait, so they all run at once
	for step := range steps {
		idle.Go(func() {
			t.Run(fmt.Sprint(step), func(t *testing.T) {
				s := newSite(t)
				all := s.add(3)
				cuts := slices.DeleteFunc(s.cutsOfAFounding(all), func(o outage) bool { return !strings.Contains(o.step, "replaces") })
				if step < len(cuts) {
					s.finishFounding(all, cuts[step])
				}
			})
		})
	}
	idle.Wait()
}
