package oracle

import (
	"errors"
	"fmt"
	"sync"
)

// Span judges reads of keys that are written once, before anything reads them,
// and later deleted together. The deletion is atomic only for each key, so a
// read while it is under way may find any of them. The zero Span is intact, and
// it is safe for concurrent use.
type Span struct {
	mu       sync.Mutex
	deleting bool
	intact   int64 // once deleting: every key is there at this timestamp
	deleted  int64 // once acknowledged: no key is there at this timestamp
	present  int64 // the latest timestamp at which a read found a key
}

// SpanRead is a read in flight, of one key of a span or of several.
type SpanRead struct {
	at   int64 // 0 for a current read
	gone bool  // the deletion was acknowledged before the read began
}

// BeginRead must be called before a read is sent. At is its timestamp, or 0 for
// a current read.
func (s *Span) BeginRead(at int64) SpanRead {
	s.mu.Lock()
	defer s.mu.Unlock()
	return SpanRead{at: at, gone: s.deleted != 0}
}

// Saw judges a read that found some of the keys that it asked for.
func (s *Span) Saw(r SpanRead, found, asked int) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case found < asked && !s.deleting:
		return fmt.Errorf("found %d of %d keys that nobody had deleted", found, asked)
	case found < asked && r.at != 0 && r.at <= s.intact:
		return fmt.Errorf("found %d of %d keys at %d, although all were there at %d", found, asked, r.at, s.intact)
	case found == 0:
		return nil
	case r.at == 0 && r.gone:
		return errors.New("a current read found keys after their deletion was acknowledged")
	}
	s.present = max(s.present, r.at)
	return s.checkGone()
}

// BeginDelete must be called before the deletion is first sent, with a
// timestamp at which a read found every key.
func (s *Span) BeginDelete(intact int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.deleting, s.intact = true, intact
}

// Deleted judges the acknowledgement of the deletion.
func (s *Span) Deleted(ts int64) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.deleted = ts
	s.present = max(s.present, s.intact)
	return s.checkGone()
}

func (s *Span) checkGone() error {
	if present := s.present; s.deleted != 0 && present >= s.deleted {
		s.present = 0 // blame one answer, not all that follow
		return fmt.Errorf("keys were read at %d, although they were deleted by %d", present, s.deleted)
	}
	return nil
}
