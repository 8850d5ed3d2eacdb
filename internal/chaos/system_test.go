//go:build system

package chaos

import (
	"fmt"
	"testing"
	"time"
)

func TestLongStorms(t *testing.T) {
	for _, nodes := range []int{3, 5} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			playStorm(t, uint64(nodes), 1500, nodes, 3*time.Minute, FaultNames()...)
		})
	}
}
