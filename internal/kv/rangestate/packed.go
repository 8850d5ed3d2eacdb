package rangestate

import (
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/wire"
)

// usualMembers is how many a packed state has room for.
const usualMembers = 3

// packed is a usual state in one object, in place of 15. A collection waits for memory at each object that it marks,
// and states were two fifths of a node's (journal/decisions/rarer-collections.md).
type packed struct {
	state        wire.RangeState
	desc         seampb.Descriptor
	incarnations wire.Incarnations
	members      list[seampb.Member]
	records      list[wire.Incarnations_Member]
	keys         [96]byte
}

type list[T any] struct {
	pointers [usualMembers]*T
	values   [usualMembers]T
}

// Pack returns a State that is equal to s, and may share memory with it.
func Pack(s *wire.RangeState) State {
	if s.GetRange() == nil || s.Incarnations == nil {
		return State{s}
	}
	p := new(packed)
	s = moveTo(&p.state, s)
	s.Range, s.Incarnations = moveTo(&p.desc, s.Range), moveTo(&p.incarnations, s.Incarnations)
	p.desc.Members, p.incarnations.Members = p.members.take(p.desc.Members), p.records.take(p.incarnations.Members)
	room := p.keys[:]
	for _, key := range [...]*[]byte{&p.desc.Start, &p.desc.End} {
		if n := len(*key); n > 0 && n <= len(room) {
			copy(room, *key)
			*key, room = room[:n:n], room[n:]
		}
	}
	return State{s}
}

// moveTo is a shallow copy of a message that nobody is changing.
func moveTo[T any](to, from *T) *T {
	*to = *from
	return to
}

func (l *list[T]) take(from []*T) []*T {
	if len(from) == 0 || len(from) > usualMembers {
		return from
	}
	for i, m := range from {
		l.pointers[i] = moveTo(&l.values[i], m)
	}
	return slices.Clip(l.pointers[:len(from)])
}
