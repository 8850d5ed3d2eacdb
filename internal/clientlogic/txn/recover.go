package txn

import (
	"sync"

	"github.com/seamkv/seam/api/seampb"
)

// Anyone may finish an attempt, at any time, and need not know whether its coordinator is dead.
// Nobody decides anything but the home (R25).

// recovering is the recoveries in flight, which a leader goes on asking for while a range is away.
type recovering struct {
	mu  sync.Mutex
	all map[recovery]bool
}

type recovery struct {
	id
	// key is that of a hold, unless it is of the decision.
	key      string
	decision bool
}

// begin returns false if the recovery is under way already.
func (r *recovering) begin(k recovery) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.all[k] {
		return false
	}
	if r.all == nil {
		r.all = map[recovery]bool{}
	}
	r.all[k] = true
	return true
}

func (r *recovering) end(k recovery) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.all, k)
}

// RecoverHold asks a hold's home for the decision, and resolves the holds that its attempt has in its range.
func (co *Coordinator) RecoverHold(h *seampb.Hold) {
	k := recovery{id: id{h.Nonce, h.Born}, key: string(h.Leg.Key)}
	if !co.recovering.begin(k) {
		return
	}
	co.finish(k.step(seampb.TxnCommand_INQUIRE, h.Home), func(resp *seampb.Response, err error) {
		if err != nil {
			co.recovering.end(k)
			return
		}
		co.resolve(k.id, []*seampb.Leg{{Key: h.Leg.Key}}, resp.Txn.GetOutcome(), func(bool) { co.recovering.end(k) })
	})
}

// RecoverDecision resolves all of a decision's legs, and then closes it (R30). It runs in the
// process of the home's store, which no restore leaves running, so it names no incarnation.
func (co *Coordinator) RecoverDecision(d *seampb.Decision) {
	k := recovery{id: id{d.Nonce, d.Born}, decision: true}
	if !co.recovering.begin(k) {
		return
	}
	co.resolve(k.id, d.Held, d.Outcome, func(resolved bool) {
		if co.recovering.end(k); resolved {
			w := k.step(seampb.TxnCommand_CLOSE, d.Home)
			w.Txn.Closed = []*seampb.Attempt{{Nonce: d.Nonce, Born: d.Born}}
			co.finish(w, func(*seampb.Response, error) {})
		}
	})
}
