package consistency

import (
	"slices"
	"time"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/peers"
	"github.com/seamkv/seam/internal/kv/replica/lifecycle"
	"github.com/seamkv/seam/internal/kv/wire"
)

// A replica that has missed a split holds keys of the right half, which counts this store among its
// voters though it has nothing here yet. A snapshot or a dismissal from the left half clears those keys
// too, and says nothing of them. If the right half's other voters are lost, they are its last copy.
// So the keys stay until one of those says that it has them (R16).

// Handover finds out whether a replica may lose keys, though nothing on its store takes their place.
type Handover struct {
	*replica
	checker  *Checker
	custody  custody
	comparer comparer
}

// Step takes a control message, and reports whether it was for this part.
func (h *Handover) Step(m *wire.Control) bool {
	switch {
	case m.ValuesQuestion != nil:
		h.answerValues(m.Origin, m.ValuesQuestion)
	case m.ValuesAnswer != nil:
		h.takeValues(m.ValuesAnswer)
	case m.Objection != nil && h.gate.State().HasData() && h.machine.State.HasHeard(m.Origin, m.Objection.Generation):
		h.tell(m.Origin, m.Objection.Range, &wire.Control{ObjectionHeard: m.Objection.CloneVT()})
	case m.ObjectionHeard != nil:
		h.takeObjectionHeard(m.ObjectionHeard)
	default:
		return false
	}
	return true
}

// custody is how far a replica has got with learning who else has its keys.
type custody struct {
	// askedAt is when it last asked who keeps its keys, and answeredAt when it last heard.
	askedAt, answeredAt time.Duration
	// slack is how much longer than usual the slowest of those asked may take.
	slack time.Duration
	// answers has the latest for each span, by its first key.
	answers map[string]custodyAnswer
}

// custodyLasts is how long an answer counts. The last part of a span may be answered for hours after the first.
const custodyLasts = 10 * time.Second

// A custodyAnswer is a voter's word that it has the keys up to an end, and when it was asked.
type custodyAnswer struct {
	end     []byte
	askedAt time.Duration
}

// MayClear reports whether the replica's keys from one on can go, though nothing takes their place. since is when
// the clearing became due: nothing that was asked earlier counts. If they cannot, it asks who keeps them.
// Call it exclusively.
func (h *Handover) MayClear(from []byte, since time.Duration) bool {
	k := &h.custody
	if !h.gate.State().HasData() {
		return true
	}
	span := h.machine.Span().Intersect(keys.Span{Start: from})
	if span.Empty() {
		return true
	}
	doubts, known := h.doubts(span, max(since, h.host.Now()-custodyLasts-k.slack))
	if known && len(doubts) == 0 {
		return true
	}
	h.host.Post(func() {
		if h.gate.State().HasData() && len(doubts) > 0 && (k.askedAt < since || h.host.Now() >= k.askedAt+peers.Interval) {
			h.askForCustody(doubts)
		}
	})
	return false
}

// A doubt is the part of a replica's keys that is in a newer range, which counts this store among its voters.
type doubt struct {
	span    keys.Span
	rangeID uint64
	voters  []uint64
}

// doubts returns the parts of a span that no other voter has been found to keep, since a time.
// It also reports whether the newer range of every key is known.
func (h *Handover) doubts(span keys.Span, since time.Duration) (doubts []doubt, known bool) {
	for key := span.Start; ; {
		owner := h.env.Superseded(key, h.machine.Desc().Generation)
		if owner == nil {
			return doubts, false
		}
		part := owner.Span().Intersect(keys.Span{Start: key, End: span.End})
		answer, answered := h.custody.answers[string(key)]
		kept := answered && answer.askedAt >= since && keys.CompareEnds(answer.end, part.End) >= 0
		if voters := owner.Voters(); !kept && slices.Contains(voters, h.env.Store) {
			doubts = append(doubts, doubt{part, owner.Id, voters})
		}
		if key = owner.End; keys.CompareEnds(key, span.End) >= 0 {
			return doubts, true
		}
	}
}

func (h *Handover) askForCustody(doubts []doubt) {
	k := &h.custody
	k.askedAt, k.slack = h.host.Now(), 0
	for _, d := range doubts {
		question := &wire.Custody{Range: h.rangeID, Generation: h.machine.Desc().Generation, AskedAt: int64(k.askedAt), Start: d.span.Start, End: d.span.End}
		for _, store := range d.voters {
			if store != h.env.Store {
				k.slack = max(k.slack, h.env.Peers.Slack(store))
				h.tell(store, d.rangeID, &wire.Control{CustodyQuestion: question})
			}
		}
	}
}

// TakeCustody takes another voter's answer. Call it on the worker.
func (h *Handover) TakeCustody(answer *wire.Custody) {
	k, askedAt, start := &h.custody, time.Duration(answer.AskedAt), string(answer.Start)
	if !h.gate.State().HasData() || answer.Generation != h.machine.Desc().Generation {
		return
	}
	if h.takeSources(answer); k.answers[start].askedAt >= askedAt {
		return
	}
	if k.answers == nil {
		k.answers = map[string]custodyAnswer{}
	}
	k.answers[start], k.answeredAt = custodyAnswer{answer.End, askedAt}, h.host.Now()
	h.owner.CollectIfObsolete()
}

// Supersedes reports whether a view of the replica has its range's keys as of a higher generation, and they are not known to be
// wrong. Since it must be higher, no two replicas can each stand in for the other. It may be called from anywhere.
func (h *Handover) Supersedes(v *lifecycle.View, generation uint64) bool {
	return v.State.HasData() && v.RangeState.Range.Generation > generation &&
		v.Halted == "" && !v.RangeState.HasDiverged(h.raft.ID())
}

// AnswersDueBy returns until when it is worth waiting for the answers to what was first asked at a time.
// Call it exclusively.
func (h *Handover) AnswersDueBy(since time.Duration) time.Duration {
	return max(since, min(h.custody.answeredAt, since+custodyLasts)) + time.Second + h.custody.slack
}
