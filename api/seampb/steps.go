package seampb

// Unlocks reports whether there is a step, and it has parts for its range to apply.
func (s *SessionStep) Unlocks() bool {
	return s != nil && s.Kind == SessionStep_EXCHANGE && len(s.Parts) > 0
}

func (s *SessionStep) hasUnknownFields() bool {
	return len(s.unknownFields) > 0 || s.Session != nil && len(s.Session.unknownFields) > 0
}
