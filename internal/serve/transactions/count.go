package transactions

import (
	"cmp"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/serve/meter"
)

// count takes the answer to a transaction that is about to be sent. One with no request ID only reads, and is often a part of a scan.
// The call is nil if it was refused before it began.
func (s *Service) count(t *seampb.Txn, k *call, resp *seampb.Response) {
	m := s.cfg.Meter
	sentOn := resp.Error.GetUnfit() && resp.Error.Class() == seampb.Transient || len(resp.Error.GetContended()) > 0 // its client asks another node at once
	if m == nil || len(t.GetRequestId()) == 0 || sentOn {
		return
	}
	o, now, took := outcomeOf(t, resp), time.Since(s.epoch), time.Duration(max(t.Age, 0))
	if k != nil {
		took = s.ageOf(t, k) + now - k.Arrived
	}
	if !t.Counted {
		m.Count(o, took)
	}
	if k == nil || took < m.SlowAfter() {
		return
	}
	id := t.RequestId
	if t.Generated {
		id = nil
	}
	m.NoteSlow(id, o, took, func() []any { return k.waits(t, resp, now) })
}

// ageOf is how long a call had taken when it arrived. Only the clocks show a wait in the network, or in the socket of a node that
// was frozen. They differ a little, and a client's may be quite wrong before it has heard from a node.
func (s *Service) ageOf(t *seampb.Txn, k *call) time.Duration {
	const noise = 10 * time.Millisecond
	age := time.Duration(max(t.Age, 0))
	if unseen := time.Duration(s.clock.Load()-t.Asked) + k.Arrived - age; noise < unseen && unseen < k.Deadline-k.Arrived {
		return age + unseen
	}
	return age
}

func outcomeOf(t *seampb.Txn, resp *seampb.Response) meter.Outcome {
	switch e, r := resp.Error, resp.Result; {
	case e == nil && r.Decline == nil && (r.Branch.Succeeded || len(t.Otherwise) > 0):
		return meter.Applied
	case e == nil:
		return meter.Declined
	case e.Class() == seampb.Doubtful:
		return meter.Unknown
	case e.Class() == seampb.Rejected:
		return meter.Invalid
	}
	return meter.Unavailable
}

// waits divides a call's time among the stages that it reached, and names what the longest waited for.
func (k *call) waits(t *seampb.Txn, resp *seampb.Response, now time.Duration) (attrs []any) {
	line, obstacle := k.Timeline()
	type stage struct {
		name string
		ends time.Duration
		key  []byte
	}
	from, longest, most := k.Arrived-k.s.ageOf(t, k), stage{}, time.Duration(-1)
	for _, s := range []stage{
		{"client", k.Arrived, nil}, {"queue", line.Admitted, nil}, {"locks", line.Ran, line.Lacked},
		{"commit", line.Committed, line.Home}, {"apply", now - k.Pause(), line.Slowest}, {"rationing", now, line.Slowest},
	} {
		reached := s.ends >= from && (s.ends != 0 || s.name == "client")
		if !reached {
			s.ends = now
		}
		if took := s.ends - from; took > 0 {
			if attrs = append(attrs, s.name, meter.Rounded(took)); took > most {
				longest, most = s, took
			}
		}
		if from = s.ends; !reached {
			break
		}
	}
	where := []any{"waited_for", longest.name}
	if longest.key != nil {
		where = append(where, "at_key", meter.Shown(longest.key))
	}
	if longest.name == "locks" {
		where = append(where, "behind", cmp.Or(obstacle, "its range"))
	}
	for part := range t.Parts {
		attrs = append(attrs, "first_key", meter.Shown(part.Key))
		break
	}
	if resp.Error != nil {
		attrs = append(attrs, "err", resp.Error.Message)
	}
	return append(where, attrs...)
}
