package server

import (
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/arena"
)

// submitProved hands requests to the store. The answer to a question about a request ID goes on to be
// proved, which also keeps the record's keys from the caller (R32).
func (s *Server) submitProved(st Store, reqs []arena.Request, to Responder) {
	for t, ok := to.(*ticket); ok && t.writes; {
		i := slices.IndexFunc(reqs, func(req arena.Request) bool { return req.Write.AsksForStatus() })
		if i < 0 {
			break
		}
		s.submitAudited(st, reqs[:i], to)
		st.Submit(reqs[i:i+1], &proved{ticket: t, admin: reqs[i].Admin})
		reqs = reqs[i+1:]
	}
	s.submitAudited(st, reqs, to)
}

type proved struct {
	*ticket
	admin bool
	// repeat is set for a span delete, whose caller expects no status.
	repeat bool
}

func (p *proved) Respond(resp *seampb.Response) {
	if len(resp.Request.GetEffects()) == 0 {
		p.ticket.Respond(resp)
		return
	}
	recorded := resp.CloneVT()
	p.s.cfg.Prove(resp.Request, p.admin, func(proof *seampb.Response) { p.ticket.Respond(p.answer(recorded, proof)) })
}

// answer returns the recorded one only if it has been borne out.
func (p *proved) answer(recorded, proof *seampb.Response) *seampb.Response {
	proof.Tag, recorded.Request.Effects = recorded.Tag, nil
	switch lost := proof.Request.GetState() == seampb.RequestStatus_UNKNOWN; {
	case lost && p.repeat:
		return &seampb.Response{Tag: recorded.Tag, Error: &seampb.Error{Code: seampb.Error_FORGOTTEN, Message: "the span was deleted, but a salvage may have lost that for some of its keys"}}
	case lost, proof.Error != nil:
		return proof
	case p.repeat:
		recorded.Request = nil
	}
	return recorded
}
