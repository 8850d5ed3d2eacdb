package transactions

import (
	"time"

	"github.com/seamkv/seam/api/seampb"
)

// All who share a round wait for the largest of them. So a transaction of very many keys runs apart, in a second coordinator
// of the same node. If it cannot soon have its keys there, it joins the others. No answer depends on that (journal/decisions/payrolls.md).

const (
	apartFrom = 512 // legs
	// Once one has had to join the others, all do for apartRest. Each try keeps most of its keys from them for a while.
	apartRest = 10 * time.Second
)

// coordinatorFor returns the service that is to run a call, which has been planned.
func (s *Service) coordinatorFor(k *call) *Service {
	if k.Legs() < apartFrom || int64(k.Arrived) < s.together.Load() {
		return s
	}
	k.RunApart()
	return s.apart
}

// rejoins takes the answer of a call that has run apart, and reports whether it is to begin again among the others.
func (k *call) rejoins(resp *seampb.Response) bool {
	s, e := k.s.beside, resp.Error
	if s == nil || len(e.GetContended()) == 0 || e.Class() != seampb.Transient {
		return false
	}
	s.together.Store(int64(time.Since(s.epoch) + apartRest))
	again := &call{s: s, ctx: k.ctx, respond: k.respond, asked: k.asked}
	again.Caller, again.Share, again.Admin = again, k.Share, k.Admin
	again.Arrived, again.Deadline, again.SurveyDeadline = k.Arrived, k.Deadline, k.SurveyDeadline
	return again.Plan(k.Request()) == nil && s.post(again, nil)
}
