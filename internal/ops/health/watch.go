// Package health says which ranges fall short, and why. It is pure.
//
// Whether a store answers gossip says little of whether its ranges serve. So each store
// also watches its own replicas (Watch), and gossips what has ailed them for a while.
// Of many ranges that ail alike it names a few, and counts the rest (Abridge).
// Any node can then judge the whole cluster without asking another (Judge).
package health

import (
	"cmp"
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

// gracePeriod is how long a symptom that elections, merges and bursts of writes show in
// passing must last to be a trouble.
const gracePeriod = 2 * time.Second

// refusingFor is how long a range counts as unavailable after its leader has sent away a caller that it kept waiting.
// That needs no grace. While links fail in turn no range ails for long, and yet a wide read never ends.
const refusingFor = time.Second

// Watch turns one store's accounts of its replicas into troubles.
type Watch struct {
	since map[symptom]time.Duration
}

type symptom struct {
	kind           seampb.Trouble_Kind
	other, rangeID uint64
	term           uint64
	// stage changes when the range gets somewhere, which starts the clock again.
	stage uint64
}

// Look takes a reading of a monotonic clock, and all the store's replicas. It should
// be called a few times a second.
func (w *Watch) Look(now time.Duration, store uint64, replicas []*seampb.ReplicaInfo) []*seampb.Trouble {
	seen := map[symptom]time.Duration{}
	age := func(s symptom) time.Duration {
		since, known := w.since[s]
		if !known {
			since = now
		}
		seen[s] = since
		return now - since
	}
	var lasting []symptom
	for _, info := range replicas {
		id := info.Route.GetRange().GetId()
		note := func(kind seampb.Trouble_Kind, other, stage uint64, wait time.Duration) {
			s := symptom{kind: kind, other: other, rangeID: id, stage: stage}
			if kind == seampb.Trouble_STALLED {
				s.term = info.Route.Term
			}
			if age(s) >= wait {
				if fromLeader(kind) {
					s.term = info.Route.Term
				}
				lasting = append(lasting, s)
			}
		}
		for _, other := range info.WaitingFor {
			if other != store { // which the node explains itself
				note(seampb.Trouble_WAITING, other, 0, 0)
			}
		}
		if info.Unrecorded && len(info.WaitingFor) > 0 {
			note(seampb.Trouble_RESTARTED, 0, 0, 0)
		}
		for _, other := range info.Behind {
			note(seampb.Trouble_BEHIND, other, 0, gracePeriod)
		}
		switch leader := info.Route.GetLeader(); {
		case info.Halted != "":
			note(seampb.Trouble_HALTED, 0, 0, 0)
		case info.Diverged:
			note(seampb.Trouble_DIVERGED, 0, 0, 0)
		case leader == 0:
			note(seampb.Trouble_LEADERLESS, 0, 0, gracePeriod)
		case leader != store:
		case info.State == "frozen":
			note(seampb.Trouble_FROZEN, 0, info.Route.Range.Generation, gracePeriod)
		case info.Proposed > info.Applied:
			note(seampb.Trouble_STALLED, 0, info.Applied, gracePeriod)
		}
		if info.NoCopy {
			note(seampb.Trouble_NO_COPY, 0, 0, 0)
		}
		if info.Disputed && info.Route.GetLeader() == store {
			note(seampb.Trouble_DISPUTED, 0, 0, 0)
		}
		if info.Withholding && info.Route.GetLeader() == store {
			note(seampb.Trouble_WITHHOLDING, 0, 0, gracePeriod)
		}
		refusal := symptom{kind: seampb.Trouble_REFUSING, rangeID: id, stage: info.Timeouts}
		if info.Timeouts > 0 && age(refusal) < refusingFor && info.Route.GetLeader() == store {
			refusal.term = info.Route.Term
			lasting = append(lasting, refusal)
		}
		if info.InDoubt && info.Route.GetLeader() == store {
			note(seampb.Trouble_IN_DOUBT, 0, 0, 0)
		}
		if info.Full {
			note(seampb.Trouble_FULL, 0, 0, 0)
		}
	}
	w.since = seen
	return gather(lasting)
}

// gather makes one trouble of the symptoms that differ only in their ranges.
func gather(lasting []symptom) (troubles []*seampb.Trouble) {
	slices.SortFunc(lasting, func(a, b symptom) int {
		return cmp.Or(cmp.Compare(a.kind, b.kind), cmp.Compare(a.other, b.other), cmp.Compare(a.term, b.term), cmp.Compare(a.rangeID, b.rangeID))
	})
	for i, s := range lasting {
		if i == 0 || s.kind != lasting[i-1].kind || s.other != lasting[i-1].other || s.term != lasting[i-1].term {
			troubles = append(troubles, &seampb.Trouble{Kind: s.kind, Other: s.other, Term: s.term})
		}
		last := troubles[len(troubles)-1]
		last.Ranges = append(last.Ranges, s.rangeID)
	}
	return troubles
}
