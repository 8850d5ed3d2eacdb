package eval

import "github.com/seamkv/seam/api/seampb"

// A span that was salvaged without a quorum may lack the record of any request from before its new cluster was
// founded. So a missing record proves nothing there, until all those would have been forgotten anyway (R32).

// InDoubt reports whether every request ID that has no record is answered with "outcome unknown".
func (s *State) InDoubt() bool { return s.Recall().InDoubt() }

// InDoubt is that of the State.
func (r Recall) InDoubt() bool { return r.Doubt > r.RequestThreshold }

// RaiseDoubt notes that the records of requests from before a time may be lost, and so may the writes since intact.
func (s *State) RaiseDoubt(before, intact int64) {
	if before != 0 && (s.Doubt == 0 || intact < s.Intact) {
		s.Intact = intact
	}
	s.Doubt, s.Closed = max(s.Doubt, before), max(s.Closed, seampb.Round(before))
}

// ClearDoubt takes an operator's word that no request whose record is lost will be repeated.
// One whose date shows that it may be such a repeat is still refused.
func (s *State) ClearDoubt() { s.DatedThreshold, s.Doubt = max(s.DatedThreshold, s.Doubt), 0 }
