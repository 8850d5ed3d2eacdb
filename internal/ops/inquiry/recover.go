package inquiry

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
)

// A range that has lost its majority is never revived. Its keys are given to a new range,
// with one voter, which takes over the data of the best replica that is left. The new
// range's generation is above any that the lost stores can have reached, so by R6 and R7
// every older replica of those keys is obsolete, whatever split, merge or change of members
// it was in the midst of. Nothing but the ranges records how far a recovery has got: to go
// on after an interruption, plan again.

const (
	// leap is more generations, and more range IDs, than the lost stores can have used unseen.
	leap = 1 << 32
	// New ranges draw their IDs between this and twice as much, which the first range's
	// counter never reaches. It may itself be lost, so it cannot be asked.
	firstRecoveredID = 1 << 48
	firstRange       = 1
	// clocksMayDiffer is the most that the caller's clock may move the cluster's.
	clocksMayDiffer = time.Minute
)

// ErrUnsettled marks a recovery that cannot go on yet, but soon may.
var ErrUnsettled = errors.New("is still catching up")

// ErrPlanChanged marks a recovery that would lose what its operator has not seen.
var ErrPlanChanged = errors.New("the plan has changed since it was shown")

// Loss is a span that no range with a majority holds.
type Loss struct {
	keys.Span
	// Survivor is the replica on Store that the span is rebuilt from. If it is nil, there
	// is none, and the span starts empty there.
	Store    uint64
	Survivor *seampb.ReplicaInfo
	// Remnant is the name of a file, if that is all that is left of the survivor.
	Remnant string
	// Stale is set if the survivor is known to have missed a change to its range.
	Stale bool
}

// replica is the survivor, unless that is a remnant.
func (l *Loss) replica() *seampb.ReplicaInfo {
	if l.Remnant != "" {
		return nil
	}
	return l.Survivor
}

// Until is the time up to which the survivor has every write.
func (l *Loss) Until() int64 { return l.Survivor.GetComplete() }

// Recovery is what must be rebuilt if some stores are lost for good.
type Recovery struct {
	// Losses are in key order.
	Losses []Loss
	// Doubts and Stakes are complete only if the canvass asked for transactions. The first
	// are oldest first, and the second in key order.
	Doubts []*Doubt
	Stakes []Stake

	lost *keys.Map[*Loss]
	// stranded are the ranges that a forfeit rebuilds, though their members bear them out.
	stranded map[*seampb.Descriptor]bool
	canvass  *Canvass
	bearsOut func(*seampb.Descriptor, *seampb.Member) bool
	newest   *keys.Map[*seampb.Descriptor]
	// These are the highest that anyone has shown.
	generation, rangeID uint64
}

type survivor struct {
	store uint64
	*seampb.ReplicaInfo
	// standing is the generation that it is ranked by.
	standing uint64
	remnant  string
}

// PlanRecovery needs an answer from every store that is neither lost nor gone, since any
// might hold a newer replica.
func PlanRecovery(lost []uint64, c *Canvass) (*Recovery, error) {
	return plan(lost, c, func(*Recovery, *seampb.Descriptor) bool { return false })
}

func plan(lost []uint64, c *Canvass, isStranded func(*Recovery, *seampb.Descriptor) bool) (*Recovery, error) {
	var spare uint64
	for _, n := range c.Nodes {
		switch named, answer := slices.Contains(lost, n.Store), c.Answers[n.Store]; {
		case named && answer != nil:
			return nil, fmt.Errorf("%s is running, so it is not lost", c.name(n.Store))
		case !named && answer == nil && n.State != seampb.NodeStatus_GONE:
			return nil, fmt.Errorf("%s does not answer, and may hold newer data: bring it back, or name it as lost too", c.name(n.Store))
		case answer != nil && (spare == 0 || c.Answers[spare].Leaving):
			spare = n.Store
		}
	}
	if spare == 0 {
		return nil, errors.New("no store is left to rebuild on")
	}
	r := &Recovery{canvass: c, bearsOut: c.corroborators(), newest: keys.NewMap[*seampb.Descriptor]()}
	best := r.rank()
	r.stranded = map[*seampb.Descriptor]bool{}
	for p := range r.newest.Overlapping(keys.Span{}) {
		r.stranded[p.Value] = p.Value != nil && isStranded(r, p.Value)
	}
	for _, span := range r.lostSpans() {
		if err := r.asked(span); err != nil {
			return nil, err
		}
		for p := range best.Overlapping(span) {
			loss := Loss{Span: p.Intersect(span), Store: spare}
			if s := p.Value; s != nil {
				loss.Store, loss.Survivor, loss.Remnant = s.store, s.ReplicaInfo, s.remnant
				for known := range r.newest.Overlapping(loss.Span) {
					loss.Stale = loss.Stale || known.Value.GetGeneration() > s.Route.Range.Generation
				}
			}
			r.Losses = append(r.Losses, loss)
		}
	}
	r.lost = keys.NewMap[*Loss]()
	for i, loss := range r.Losses {
		r.lost = r.lost.Assign(loss.Span, &r.Losses[i])
	}
	r.findDoubts()
	return r, nil
}

// asked refuses a span with a member that nobody was sent to. The list of nodes is only one
// node's, which may have been away while that member joined.
func (r *Recovery) asked(span keys.Span) error {
	for p := range r.newest.Overlapping(span) {
		for _, m := range p.Value.GetMembers() {
			if !slices.ContainsFunc(r.canvass.Nodes, func(n *seampb.NodeStatus) bool { return n.Store == m.Store }) {
				return fmt.Errorf("range %d has a replica on store %d, which the endpoint has not heard of: try again, or use another", p.Value.Id, m.Store)
			}
		}
	}
	return nil
}

// rank finds each key's newest descriptor, and returns its best replica.
func (r *Recovery) rank() *keys.Map[*survivor] {
	var all []*survivor
	var known []*seampb.Descriptor
	for _, route := range r.canvass.Hints {
		known = append(known, route.Range)
	}
	for _, n := range r.canvass.Nodes {
		for _, info := range r.canvass.Answers[n.Store].GetReplicas() {
			if d := info.Route.GetRange(); len(d.GetMembers()) > 0 {
				all, known = append(all, &survivor{store: n.Store, ReplicaInfo: info, standing: d.Generation}), append(known, d)
			}
		}
	}
	slices.SortStableFunc(known, func(a, b *seampb.Descriptor) int { return cmp.Compare(a.Generation, b.Generation) })
	for _, d := range known {
		r.newest, r.generation = r.newest.Assign(d.Span(), d), d.Generation
		if d.Id < firstRecoveredID {
			r.rangeID = max(r.rangeID, d.Id)
		}
	}
	// A replica applies a change only once it hears that it is committed, so one that is a
	// change of members behind may yet have the longer log.
	for _, s := range all {
		d := s.Route.Range
		if next := r.newest.At(d.Start); next.Id == d.Id && next.Generation == d.Generation+1 && bytes.Equal(next.End, d.End) {
			s.standing++
		}
	}
	slices.SortFunc(all, func(a, b *survivor) int { return slices.Compare(a.merit(), b.merit()) })
	best := keys.NewMap[*survivor]()
	for _, s := range append(r.remnants(), all...) {
		best = best.Assign(s.Route.Range.Span(), s)
	}
	return best
}

// remnants returns those of all the stores, the latest last. Any replica is preferred to them.
func (r *Recovery) remnants() (all []*survivor) {
	for _, n := range r.canvass.Nodes {
		for _, remnant := range r.canvass.Answers[n.Store].GetRemnants() {
			all = append(all, &survivor{store: n.Store, ReplicaInfo: remnant.Of, remnant: remnant.File})
		}
	}
	slices.SortStableFunc(all, func(a, b *survivor) int { return cmp.Compare(a.Complete, b.Complete) })
	return all
}

// merit orders replicas that overlap. Those of one generation are of one range, and are
// ranked by their logs as in an election. A voter wins a tie, and then the older member.
func (s *survivor) merit() []uint64 {
	d, sound, votes := s.Route.Range, uint64(1), uint64(0)
	if s.Diverged {
		sound = 0
	}
	m := d.OnStore(s.store)
	if m != nil && !m.Learner {
		votes = 1
	}
	return []uint64{sound, s.standing, s.LastTerm, s.LastIndex, votes, d.NextReplica - m.GetReplica(), s.store}
}

func (r *Recovery) lostSpans() (spans []keys.Span) {
	for p := range r.newest.Overlapping(keys.Span{}) {
		switch last := len(spans) - 1; {
		case r.lives(p.Value):
		case last >= 0 && bytes.Equal(spans[last].End, p.Start):
			spans[last].End = p.End
		default:
			spans = append(spans, p.Span)
		}
	}
	return spans
}

func (r *Recovery) lives(d *seampb.Descriptor) bool {
	return d != nil && !r.stranded[d] && d.HasMajority(func(m *seampb.Member) bool { return r.bearsOut(d, m) })
}

// Same reports whether two plans rebuild the same spans from the same replicas. Stores
// answer at different moments, so a plan counts only if the next canvass bears it out.
func (r *Recovery) Same(other *Recovery) bool {
	return other != nil && slices.EqualFunc(r.Losses, other.Losses, func(a, b Loss) bool {
		return a.Covers(b.Span) && b.Covers(a.Span) && a.Store == b.Store && a.Survivor.GetRoute().GetRange().EqualVT(b.Survivor.GetRoute().GetRange())
	})
}

// Allows returns nil unless a later plan can lose more than this one showed.
func (r *Recovery) Allows(later *Recovery) error {
	for _, loss := range later.Losses {
		for p := range r.lost.Overlapping(loss.Span) {
			switch shown, span := p.Value, p.Intersect(loss.Span); {
			case shown == nil:
				return fmt.Errorf("%w: %v has lost its majority too", ErrPlanChanged, span)
			case shown.Survivor == nil:
			case loss.Store != shown.Store, loss.Remnant != shown.Remnant, loss.Until() < shown.Until(), loss.Survivor.GetDiverged() && !shown.Survivor.Diverged:
				return fmt.Errorf("%w: the replica of %v on %s is not as it was", ErrPlanChanged, span, r.canvass.name(shown.Store))
			}
		}
	}
	return nil
}

// Lineage is that of the stores which the plan was made from.
func (r *Recovery) Lineage() []uint64 { return r.canvass.Lineage }

// Empty returns a span that has no survivor, if there is one.
func (r *Recovery) Empty() (_ keys.Span, found bool) {
	for _, loss := range r.Losses {
		if loss.Survivor == nil {
			return loss.Span, true
		}
	}
	return keys.Span{}, false
}

// Present returns the time at which the history of rebuilt ranges may begin, given the cluster's clock
// on each surviving store and the caller's own. It must not be before any timestamp that the lost
// stores gave out, and only clocks can say when that was. Three stores outvote a wrong one. Fewer
// go by the one that is behind, so the caller's is a second opinion, as far as it can do little harm.
func Present(stores []int64, own int64) (int64, error) {
	stores = slices.Sorted(slices.Values(stores))
	now := stores[len(stores)/2]
	switch ahead := time.Duration(own - now); {
	case len(stores) >= 3:
		return now, nil
	case ahead > clocksMayDiffer:
		return 0, fmt.Errorf("this machine's clock is %v ahead of the surviving nodes', which are too few to tell who is right: "+
			"set the wrong one, and restart its node", ahead.Round(time.Second))
	}
	return max(stores[0], own), nil
}

// Copies returns the requests that must all succeed before any from Next is sent. A replica that
// is passed over will be cleared, and may hold writes that the chosen one lacks: it may be newer
// but diverged, or of another range whose log cannot be compared.
func (r *Recovery) Copies() (requests []*seampb.RecoverRequest) {
	for _, n := range r.canvass.Nodes {
		req := &seampb.RecoverRequest{Store: n.Store}
		for _, info := range r.canvass.Answers[n.Store].GetReplicas() {
			d := info.Route.GetRange()
			for p := range r.lost.Overlapping(d.Span()) {
				if len(d.GetMembers()) > 0 && p.Value != nil && p.Value.Survivor != info {
					req.Keep = append(req.Keep, d.Id)
					break
				}
			}
		}
		if len(req.Keep) > 0 {
			requests = append(requests, req)
		}
	}
	return requests
}

// Next returns requests that may all be carried out at once. Plan again after them.
//
// A replica is collected as soon as a newer range holds its first key. So a survivor whose
// first key is to be rebuilt from another goes before that one, and so from right to left.
func (r *Recovery) Next(random *rand.Rand) (requests []*seampb.RecoverRequest, _ error) {
	ownsStart := map[*seampb.ReplicaInfo]bool{nil: true}
	for _, loss := range r.Losses {
		if err := r.usable(loss); err != nil {
			return nil, err
		}
		s := loss.replica()
		ownsStart[s] = ownsStart[s] || bytes.Equal(loss.Start, s.Route.Range.Start)
	}
	var first *seampb.ReplicaInfo
	for _, loss := range r.Losses {
		if s := loss.replica(); !ownsStart[s] && (first == nil || bytes.Compare(s.Route.Range.Start, first.Route.Range.Start) > 0) {
			first = s
		}
	}
	for _, loss := range r.Losses {
		if first != nil && loss.Survivor != first {
			continue
		}
		i := slices.IndexFunc(requests, func(req *seampb.RecoverRequest) bool { return req.Store == loss.Store })
		if i < 0 {
			i, requests = len(requests), append(requests, &seampb.RecoverRequest{Store: loss.Store, RangeIdLeap: leap, HighestRangeId: r.rangeID})
		}
		requests[i].Rebuilds = append(requests[i].Rebuilds, &seampb.Rebuild{
			Range: r.successor(loss, random), From: loss.replica().GetRoute().GetRange(), Remnant: loss.Remnant,
			Complete: loss.replica().GetComplete(), // a remnant may have missed a recovery, and what that lost
		})
	}
	return requests, nil
}

// usable refuses a survivor that a living range counts on. It has yet to apply the split
// that would give the lost range a replica of its own.
func (r *Recovery) usable(loss Loss) error {
	d := loss.replica().GetRoute().GetRange()
	if d == nil {
		return nil
	}
	owner := r.newest.At(d.Start)
	if loss.Survivor.State == "installing" || r.lives(owner) && owner.OnStore(loss.Store) != nil {
		return fmt.Errorf("range %d on %s %w", d.Id, r.canvass.name(loss.Store), ErrUnsettled)
	}
	return nil
}

// successor describes the range that takes over a lost span. The first range keeps its ID,
// by which stores find the counter, and so needs a replica ID that it has never used.
func (r *Recovery) successor(loss Loss, random *rand.Rand) *seampb.Descriptor {
	d := &seampb.Descriptor{
		Cluster: r.canvass.Cluster, Id: firstRecoveredID + random.Uint64N(firstRecoveredID),
		Start: loss.Start, End: loss.End, Generation: max(r.generation, seampb.Era(len(r.Lineage()))) + leap,
	}
	replica := uint64(1)
	if len(loss.Start) == 0 {
		d.Id, replica = firstRange, d.Generation
	}
	d.Members, d.NextReplica = []*seampb.Member{{Store: loss.Store, Replica: replica}}, replica+1
	return d
}

// Rebuilt reports whether a range was rebuilt, or descends from one that was.
func Rebuilt(desc *seampb.Descriptor) bool { return desc.GetGeneration() >= leap }
