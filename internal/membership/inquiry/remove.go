package inquiry

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/cluster/directory"
	"github.com/seamkv/seam/internal/cluster/placement"
	"github.com/seamkv/seam/internal/cluster/quorum"
	"github.com/seamkv/seam/internal/kv/system"
)

// Two operators may act at once. So each command first tells the stores what it means
// to do, and then asks them what else is under way: of two that would together cost a
// majority, at least one sees the other.

// ErrOthersDrain marks a refusal that is only because other nodes may be stopped too.
var ErrOthersDrain = errors.New("has been drained too")

// Concerning returns the spans whose ranges may count on a store: those that it says it holds, and those in which the hints
// name it. A range gives a vote only to a store that has its data. With no answer from the store, that is every key.
func Concerning(store uint64, answer *seampb.InspectResponse, hints []*seampb.Route) (spans []keys.Span) {
	if answer.GetStore() != store {
		return []keys.Span{{}}
	}
	for _, info := range answer.Replicas {
		if d := info.Route.GetRange(); len(d.GetMembers()) > 0 { // one that is not initialized knows no end
			spans = append(spans, d.Span())
		}
	}
	for _, route := range hints {
		if route.Range.OnStore(store) != nil {
			spans = append(spans, route.Range.Span())
		}
	}
	slices.SortFunc(spans, func(a, b keys.Span) int {
		return cmp.Or(bytes.Compare(a.Start, b.Start), keys.CompareEnds(a.End, b.End))
	})
	return slices.CompactFunc(spans, func(a, b keys.Span) bool { return a.Covers(b) && b.Covers(a) })
}

// MayStop returns nil if every range of the spans Concerning a store would go on serving without it.
func MayStop(store uint64, spans []keys.Span, t *Tiling, c *Canvass) (drained error) {
	var ranges []*seampb.ReplicaInfo
	for _, span := range spans {
		more, err := t.Ranges(span)
		if ranges = append(ranges, more...); err != nil {
			return err
		}
	}
	for _, r := range ranges {
		d := r.Route.Range
		if d.OnStore(store) == nil {
			continue
		}
		works := worksWithout(store, r)
		stays := func(m *seampb.Member) bool { return works(m) && !c.Answers[m.Store].GetDraining() }
		if !d.HasMajority(works) {
			return fmt.Errorf("range %d would have no majority without %s%s", d.Id, c.name(store), c.blame(d, store, works, ", as %s is down or behind"))
		}
		if drained == nil && !d.HasMajority(stays) {
			drained = fmt.Errorf("range %d needs this node or%s, which %w", d.Id, c.blame(d, store, stays, " %s"), ErrOthersDrain)
		}
	}
	return drained
}

// MayGiveUp returns nil if each range that holds some spans has a majority of voters that are up to date, not counting
// a store. That is 0 for a folder whose store goes on from another, which counts as far as it has caught up.
// Nor do the stores count that may be given up first.
func MayGiveUp(store uint64, spans []keys.Span, t *Tiling, goesFirst func(store uint64) bool) error {
	for _, span := range spans {
		ranges, err := t.Ranges(span)
		if err != nil {
			return err
		}
		for _, r := range ranges {
			works := worksWithout(store, r)
			if !r.Route.Range.HasMajority(func(m *seampb.Member) bool { return works(m) && !goesFirst(m.Store) }) {
				return fmt.Errorf("most of the other voters of range %d are down or behind", r.Route.Range.Id)
			}
		}
	}
	return nil
}

// worksWithout returns a test for the members that are up to date, and not on a store.
func worksWithout(store uint64, r *seampb.ReplicaInfo) func(*seampb.Member) bool {
	return func(m *seampb.Member) bool { return m.Store != store && !slices.Contains(r.Behind, m.Store) }
}

// blame puts into format the other voters that are not ok, if there are any.
func (c *Canvass) blame(d *seampb.Descriptor, store uint64, ok func(*seampb.Member) bool, format string) string {
	var names []string
	for _, m := range d.Members {
		if !m.Learner && m.Store != store && !ok(m) {
			names = append(names, c.name(m.Store))
		}
	}
	if len(names) == 0 {
		return ""
	}
	return fmt.Sprintf(format, strings.Join(names, " and "))
}

// MayLeave returns nil if a store's replicas may begin to move off it. One that does
// not answer is no loss, so it may leave even if they have nowhere to go yet.
func MayLeave(store uint64, t *Tiling, c *Canvass) error {
	ranges, err := t.all()
	if err != nil {
		return err
	}
	wanted := placement.Replication
	for _, r := range ranges {
		if !c.FivesMayShrink {
			wanted = max(wanted, r.Route.Range.Wanted())
		}
	}
	staying, off := 0, c.writtenOff()
	for _, n := range c.Nodes {
		if answer := c.Answers[n.Store]; n.Store != store && answer != nil && !answer.Leaving && !n.Leaving && !off[n.Store] {
			staying++
		}
	}
	switch {
	case c.Answers[store] == nil || staying >= wanted:
	case wanted > placement.Replication:
		return fmt.Errorf("only %d working nodes would be left for ranges of %d replicas: add a node first, or go back to %d replicas", staying, wanted, placement.Replication)
	default:
		return fmt.Errorf("only %d working nodes would be left for %d replicas of each range: add a node first", staying, wanted)
	}
	return nil
}

// MayEverLeave returns nil unless a running node would leave too few others, even counting those that are silent.
func MayEverLeave(node *seampb.NodeStatus, status *seampb.StatusResponse) error {
	staying := 0
	for _, n := range status.Nodes {
		if n.Store != node.Store && !n.Leaving && n.State != seampb.NodeStatus_GONE {
			staying++
		}
	}
	if staying >= mostAsked(status.System) {
		return nil
	}
	return fmt.Errorf("%s is running, and only %d other nodes could hold its replicas: add a node and repeat the command, or call the removal off with --cancel", node.Name(), staying)
}

// mostAsked returns the most replicas that the operator has asked for, of any range.
func mostAsked(s *seampb.SystemStatus) int {
	usual := int(settings.Default().Over(s.GetSettings()).Replicas)
	return max(placement.Replication, int(system.Policies(s.GetPolicies()).For(keys.Span{}, usual).Replicas)) // no range wants more than the first
}

// AsksForThree is for Canvass.FivesMayShrink.
func AsksForThree(s *seampb.SystemStatus) bool {
	return s != nil && mostAsked(s) == placement.Replication
}

// AllKnowLeaving returns nil if no store that is known to run would give a vote to one that is
// leaving. It stands in for that store's own word, when it does not answer.
func AllKnowLeaving(store uint64, c *Canvass) error {
	for _, n := range c.Nodes {
		switch answer := c.Answers[n.Store]; {
		case answer == nil && n.State == seampb.NodeStatus_LIVE:
			return fmt.Errorf("%s is running, but does not answer", c.name(n.Store))
		case answer != nil && !slices.Contains(answer.Departing, store):
			return fmt.Errorf("%s has not heard that %s is leaving", c.name(n.Store), c.name(store))
		}
	}
	return nil
}

// MayRetire returns nil if no range has a replica on a store. That stays true if the
// store knew that it was leaving before the Tiling was begun: it then takes no learner,
// and only a learner that has caught up is given a vote.
func MayRetire(store uint64, t *Tiling) error {
	ranges, err := t.all()
	for _, r := range ranges {
		if r.Route.Range.OnStore(store) != nil {
			return fmt.Errorf("range %d still has a replica there", r.Route.Range.Id)
		}
	}
	return err
}

// AllDropped returns nil if no range counts on a store that is gone, even in the eyes of its slowest member that answers.
// Until then, a reboot of another voter can leave the range waiting for that store for good.
func AllDropped(store uint64, t *Tiling, c *Canvass) error {
	if err := MayRetire(store, t); err != nil {
		return err
	}
	ranges, _ := t.Ranges(keys.Span{}) // MayRetire found no gap
	current := map[uint64]*seampb.Descriptor{}
	for _, r := range ranges {
		current[r.Route.Range.Id] = r.Route.Range
	}
	for _, n := range c.Nodes {
		for _, info := range c.Answers[n.Store].GetReplicas() {
			if d := info.Route.Range; d.OnStore(store) != nil && current[d.Id] != nil && current[d.Id].OnStore(n.Store) != nil {
				return fmt.Errorf("%s has not heard that range %d dropped it", c.name(n.Store), d.Id)
			}
		}
	}
	return nil
}

// MayDisown is MayRetire for a store that its node has set aside. It may have had the only right
// replica of a disputed range, which only an operator may give up (R22).
func MayDisown(store uint64, t *Tiling) error {
	ranges, _ := t.Ranges(keys.Span{}) // MayRetire reports a gap
	if i := slices.IndexFunc(ranges, (*seampb.ReplicaInfo).GetDisputed); i >= 0 {
		return fmt.Errorf("range %d is disputed", ranges[i].Route.Range.Id)
	}
	return MayRetire(store, t)
}

// AwaitsInVain reports whether a store's answer shows it to wait for another that can hold nothing: it is
// the only voter for every key, no range names the other, and it has no doubt of its own disk.
func AwaitsInVain(answer *seampb.InspectResponse, other uint64) bool {
	held, waits := directory.New(), false
	for _, info := range answer.Replicas {
		d := info.Route.Range
		if !slices.Equal(d.Voters(), []uint64{answer.Store}) || d.OnStore(other) != nil || slices.Contains(info.WaitingFor, answer.Store) {
			return false
		}
		held.Learn(info.Route)
		waits = waits || slices.Contains(info.WaitingFor, other)
	}
	return waits && len(held.Gaps(keys.Span{})) == 0
}

// MayDeclareGone returns nil if every range could do without a store for good.
//
// Ranges need not be serving. It is enough that, for every key, most voters of the newest
// descriptor bear it out: no later one can have been committed without them. Where the store votes, they must be a safe quorum too.
func MayDeclareGone(store uint64, c *Canvass) error {
	if c.Answers[store] != nil {
		return fmt.Errorf("%s is running: remove it without --force, or stop it first", c.name(store))
	}
	newest, off := c.newest(), c.writtenOff()
	if gaps := newest.Gaps(keys.Span{}); len(gaps) > 0 {
		return fmt.Errorf("no node that answers knows where %v is kept, so it may be on %s", gaps[0], c.name(store))
	}
	off[store] = true
	bearsOut, unrecorded, logged := c.corroborators(), c.unrecorded(), c.logged()
	for _, route := range newest.Span(keys.Span{}, 0) {
		d := route.Range
		remains := func(m *seampb.Member) bool { return bearsOut(d, m) && !off[m.Store] }
		recorded := func(m *seampb.Member) bool { return unrecorded[m.Store] == nil || !unrecorded[m.Store].At(d.Start) }
		needs := func(next *seampb.Descriptor) bool {
			return next.Generation > d.Generation && slices.Contains(next.Voters(), store) && !next.HasMajority(remains)
		}
		switch {
		case !d.HasMajority(remains) && d.HasMajority(func(m *seampb.Member) bool { return bearsOut(d, m) && m.Store != store }):
			return fmt.Errorf("range %d would have no majority without %s%s", d.Id, c.name(store), c.blame(d, store, remains,
				`, as %s is down, gone or in the midst of a forced removal: if one was left unfinished, repeat it, or call it off with "seam node remove --cancel" and wait a minute`))
		case !d.HasMajority(remains) && d.OnStore(store) != nil:
			return fmt.Errorf("range %d would have no majority without %s%s", d.Id, c.name(store), c.blame(d, store, remains, ", as %s is down, gone or without a current replica"))
		case !d.HasMajority(remains):
			return fmt.Errorf("range %d may have moved to %s%s", d.Id, c.name(store), c.blame(d, store, remains, ", for all that is known from %s"))
		case slices.Contains(d.Voters(), store) && !hasSafeQuorum(d, remains, recorded, off):
			return fmt.Errorf("range %d would have no safe quorum without %s%s: bring %[2]s back with its disk, "+
				`or if that is lost, move the data to a new cluster with "seam salvage"`, d.Id, c.name(store),
				c.blame(d, store, recorded, ", as %s has restarted, and nothing shows that its disk is not an old copy"))
		case d.OnStore(store) != nil && (promotionCouldCost(d, off) || c.dropCouldCost(d, off)), slices.ContainsFunc(logged[d.Id], needs):
			return fmt.Errorf("range %d is changing its members, and could be left with no majority without %s", d.Id, c.name(store))
		}
	}
	return nil
}

// MayCallOff returns nil if a store's removal may be called off, and reports whether that may be a forced one. Most
// voters of every range record a forced removal before any node has its mark, so it is enough that most voters answer.
func MayCallOff(store uint64, c *Canvass) (forced bool, _ error) {
	for _, n := range c.Nodes {
		if slices.Contains(c.Answers[n.Store].GetGone(), store) {
			return false, fmt.Errorf("%s has recorded that %s is gone, and a store that is gone cannot be brought back", c.name(n.Store), c.name(store))
		}
	}
	leaving := slices.ContainsFunc(c.Nodes, func(n *seampb.NodeStatus) bool { return n.Store == store && n.Leaving })
	forced = c.writtenOff()[store]
	for _, route := range c.newest().Span(keys.Span{}, 0) {
		answers := func(m *seampb.Member) bool { return c.Answers[m.Store] != nil }
		if d := route.Range; (forced || !leaving) && !d.HasMajority(answers) {
			return false, fmt.Errorf("most voters of range %d do not answer, and may have recorded that %s is gone: start them first", d.Id, c.name(store))
		}
	}
	return forced, nil
}

// logged returns, by range, the descriptors that are in some replica's log, and may be committed.
func (c *Canvass) logged() map[uint64][]*seampb.Descriptor {
	byRange := map[uint64][]*seampb.Descriptor{}
	for _, answer := range c.Answers {
		for _, info := range answer.Replicas {
			if d := info.LoggedRange; d != nil {
				byRange[d.Id] = append(byRange[d.Id], d)
			}
		}
	}
	return byRange
}

// unrecorded returns, by store, the keys whose replicas have yet to record its restart.
func (c *Canvass) unrecorded() map[uint64]*keys.Map[bool] {
	byStore := map[uint64]*keys.Map[bool]{}
	for store, answer := range c.Answers {
		byStore[store] = keys.NewMap[bool]()
		for _, info := range answer.Replicas {
			if info.Unrecorded {
				byStore[store] = byStore[store].Assign(info.Route.Range.Span(), true)
			}
		}
	}
	return byStore
}

// hasSafeQuorum reports whether the members that remain could commit, if the stores that are off were gone (R19).
func hasSafeQuorum(d *seampb.Descriptor, remains, recorded func(*seampb.Member) bool, off map[uint64]bool) bool {
	const present, earlier = 1, 2 // incarnations
	config := quorum.New(d, func(replica uint64) uint64 {
		if recorded(d.Replica(replica)) {
			return present
		}
		return earlier
	})
	var words []quorum.Word
	for _, m := range d.Members {
		if remains(m) {
			words = append(words, quorum.Word{Replica: m.Replica, Incarnation: present})
		}
	}
	return config.Count(words, 0, config.Where(func(m quorum.Member) bool { return off[m.Store] })) != quorum.Short
}

// promotionCouldCost reports whether a range could lose its majority to stores that are
// written off, if a learner's promotion is in its log already.
func promotionCouldCost(d *seampb.Descriptor, off map[uint64]bool) bool {
	var voter, learner bool
	for _, m := range d.Members {
		voter, learner = voter || off[m.Store] && !m.Learner, learner || off[m.Store] && m.Learner
	}
	return voter && learner
}

// dropCouldCost reports whether a range of five could lose its majority to two voters that are
// written off, if a change that is in its log already drops a third.
func (c *Canvass) dropCouldCost(d *seampb.Descriptor, off map[uint64]bool) bool {
	if len(slices.DeleteFunc(d.Voters(), func(store uint64) bool { return !off[store] })) < 2 {
		return false
	}
	return slices.ContainsFunc(d.Voters(), func(store uint64) bool {
		return slices.ContainsFunc(c.Answers[store].GetReplicas(), func(info *seampb.ReplicaInfo) bool {
			return info.LoggedMemberChanges > 0 && info.Route.GetRange().GetId() == d.Id
		})
	})
}
