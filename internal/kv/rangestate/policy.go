package rangestate

import (
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/wire"
)

// MayTakePolicy reports whether a change of policy would take effect. None comes between the entries that drop a
// voter, since Unheard counts on their generations.
func (s State) MayTakePolicy() bool {
	return s.Steady() && !s.Range.Joint() && !slices.ContainsFunc(s.Range.Members, (*seampb.Member).GetLeaving)
}

// takePolicy only says what the range should come to. Its leaders then change its members, one at a time (R20).
func (s State) takePolicy(c *wire.Change, at Position) State {
	if !s.expectedBy(c) || !s.MayTakePolicy() {
		return s
	}
	next := s.nextGeneration(at)
	next.Range.Replicas, next.Range.LeaderZone, next.Range.Heading = c.Policy.Replicas, c.Policy.LeaderZone, nil
	return next
}
