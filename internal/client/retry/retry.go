// Package retry is the caller's half of applying a write once (R3): what each attempt
// at a request carries, and which failures end it.
//
// Where and when to try again cannot make an answer wrong, and is left to the caller.
// The Go client and the simulator's callers both use this, so the simulator tests the
// decisions that users' programs make.
package retry

import (
	"time"

	"github.com/seamkv/seam/api/seampb"
)

// Verdict is what follows from the failure of an attempt.
type Verdict int

const (
	// Again means that another attempt is safe, and may succeed.
	Again Verdict = iota
	// Refused ends a request that has changed nothing, and never will.
	Refused
	// Unknown ends a write of which no attempt can tell whether it was applied.
	Unknown
	// Spilled ends a write that has changed nothing, and that its key takes only as txn.Spill makes it.
	Spilled
)

// State is what a request must remember between attempts. The zero State is before the first.
type State struct {
	doubt bool
	// goodBirth is a range's word on when to be born, if its time has run ahead.
	goodBirth int64
}

// InDoubt reports whether some attempt at a write may have been applied, or may yet be.
// A caller that gives up must then report the outcome as unknown.
func (s *State) InDoubt() bool { return s.doubt }

// Prepare readies a write for an attempt, at a time of the cluster's clock. Its birth
// is fixed by the first attempt that may have been applied. With a request ID it is dated back by the age of the call, which
// may be a repeat of another, and must not outlast that one's record unnoticed.
//
// A step of a session and a load are safe to repeat, so they have no birth that a range could refuse.
func (s *State) Prepare(w *seampb.Write, now int64, age time.Duration) {
	if w.Step != nil || w.Load != nil {
		w.Born = 0
		return
	} else if w.Replay = s.doubt; s.doubt {
		return
	}
	if w.Born = max(now, s.goodBirth); len(w.RequestId) > 0 {
		w.Born = max(w.Born-int64(age), 1) // the clock of a node that has just started may read 1
	}
}

// Unanswered takes an attempt that was sent, and whose answer will not be waited for.
// A step of a session is safe to repeat. A transaction has a request ID unless it only reads.
func (s *State) Unanswered(request *seampb.Request) {
	w := request.Write
	s.doubt = s.doubt || len(request.Txn.GetTxn().GetRequestId()) > 0 || w != nil && !w.Asks && w.Step == nil
}

// Failed takes the failure of an attempt.
func (s *State) Failed(request *seampb.Request, e *seampb.Error) Verdict {
	// Another call may have applied it. The first refusal of its birth may only be for a slow clock.
	forgotten := e.GoodBirth != 0 && len(request.Write.GetRequestId()) > 0 && s.goodBirth != 0
	s.goodBirth = max(s.goodBirth, e.GoodBirth)
	if forgotten || e.Class() == seampb.Doubtful {
		s.Unanswered(request)
	}
	switch e.Code {
	case seampb.Error_CLOSED:
		if !s.doubt {
			return Refused
		}
	case seampb.Error_INVALID_ARGUMENT, seampb.Error_TOO_OLD, seampb.Error_FUTURE:
		// An invalid write is final even after a doubtful attempt: a replay is
		// evaluated only if no earlier attempt was applied, and then fences them.
		// Nothing fences a transaction, and the values that make it too large now may shrink.
		if s.doubt && request.Txn != nil && e.Code == seampb.Error_INVALID_ARGUMENT && !e.Reused {
			return Unknown
		}
		return Refused
	case seampb.Error_SPILL:
		s.doubt = false // the key will send any copy away too
		return Spilled
	case seampb.Error_FORGOTTEN:
		return Unknown
	case seampb.Error_BAD_BIRTH, seampb.Error_REFUSED:
		if s.doubt {
			return Unknown
		}
		if e.Code == seampb.Error_REFUSED {
			return Refused
		}
	}
	return Again
}
