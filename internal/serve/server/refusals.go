package server

import (
	"github.com/seamkv/seam/api/seampb"
)

// A host is the certs.Host of one connection.
type host struct {
	s  *Server
	by *seampb.Actor
}

func (h host) NoteRefusal(what string, detail func() string) {
	if h.s.cfg.Audit != nil {
		h.s.cfg.Audit().AuditRefusal(h.by, what, detail)
	}
}

// noteRefusal leaves out an admin's action, which logAction has, and a question, whose subject may yet allow it.
func (st *stream) noteRefusal(req *seampb.Request, err error) {
	switch {
	case isAction(req), len(req.Write.GetSubject().GetKey()) > 0 && req.Write.Kind() == seampb.QuestionWrite:
	case req.Write != nil, req.Txn != nil:
		st.grant.Refused("write", err)
	default:
		st.grant.Refused("read", err)
	}
}

// noteDecline is for each response to an append-only certificate.
func (st *stream) noteDecline(resp *seampb.Response) {
	if d := resp.Result.GetDecline(); d.GetReason() == seampb.Decline_APPEND_ONLY {
		st.grant.Declined(d.Key)
	} else if resp.Error.GetDeclined() == seampb.Decline_APPEND_ONLY {
		st.grant.Declined(resp.Error.Existing)
	}
}
