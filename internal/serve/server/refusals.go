package server

import (
	"errors"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/version"
	"github.com/seamkv/seam/internal/net/certs"
)

// A host is the certs.Host of one connection.
type host struct {
	s  *Server
	by *seampb.Actor
}

func (h host) Version() version.Version { return h.s.cfg.Version() }

func (h host) NoteRefusal(what string, detail func() string) {
	if h.s.cfg.Audit != nil {
		h.s.cfg.Audit().AuditRefusal(h.by, what, detail)
	}
}

// refusalCode is that of a request which a grant does not allow.
func refusalCode(err error) seampb.Error_Code {
	if errors.Is(err, certs.ErrVersionUnknown) {
		return seampb.Error_UNAVAILABLE
	}
	return seampb.Error_REFUSED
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
