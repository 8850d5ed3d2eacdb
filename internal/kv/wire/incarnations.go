package wire

import "slices"

// Of returns a replica's incarnation, or 0.
func (s *Incarnations) Of(replica uint64) uint64 {
	for _, m := range s.GetMembers() {
		if m.Replica == replica {
			return m.Incarnation
		}
	}
	return 0
}

// Set gives a replica an incarnation. With 0 it is left out.
func (s *Incarnations) Set(replica, incarnation uint64) {
	s.Members = slices.DeleteFunc(s.Members, func(m *Incarnations_Member) bool { return m.Replica == replica })
	if incarnation != 0 {
		s.Members = append(s.Members, &Incarnations_Member{Replica: replica, Incarnation: incarnation})
	}
}

// IncarnationOf returns the recorded incarnation of a replica, or 0.
func (l *RangeState) IncarnationOf(replica uint64) uint64 { return l.GetIncarnations().Of(replica) }
