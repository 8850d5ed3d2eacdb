package seampb

import (
	"fmt"
	"time"
)

// Reason says in words why a node is avoided, or "" if it is not.
func (s *Slowness) Reason() string {
	if s == nil {
		return ""
	}
	what := "it answers its peers in"
	switch s.Cause {
	case Slowness_DISK:
		what = "its disk syncs in"
	case Slowness_CPU:
		what = "its work waits for a processor for"
	}
	ms := func(nanos int64) float64 { return float64(nanos) / float64(time.Millisecond) }
	return fmt.Sprintf("%s %.1f ms, against %.1f ms on its peers", what, ms(s.Wait), ms(s.UsualWait))
}
