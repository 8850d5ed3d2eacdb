package server

import (
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/room"
)

// submitProved hands requests to the store. The answer to a question about a transaction goes on to be
// proved, which also keeps the record's keys from the caller (R32).
func (s *Server) submitProved(st Store, reqs []room.Request, to Responder) {
	for t, ok := to.(*ticket); ok && t.writes; {
		i := slices.IndexFunc(reqs, func(req room.Request) bool { return req.Write.AsksAboutTransaction() })
		if i < 0 {
			break
		}
		s.submitAudited(st, reqs[:i], to)
		st.Submit(reqs[i:i+1], &proved{t, reqs[i].Admin})
		reqs = reqs[i+1:]
	}
	s.submitAudited(st, reqs, to)
}

type proved struct {
	*ticket
	admin bool
}

func (p *proved) Respond(resp *seampb.Response) {
	if len(resp.Request.GetEffects()) == 0 {
		p.ticket.Respond(resp)
		return
	}
	tag := resp.Tag
	p.s.cfg.Prove(resp.Request, p.admin, func(resp *seampb.Response) {
		resp.Tag = tag
		p.ticket.Respond(resp)
	})
}

// RespondAll keeps the ticket's own from passing the proof by.
func (p *proved) RespondAll(responses []*seampb.Response) {
	for _, resp := range responses {
		p.Respond(resp)
	}
}
