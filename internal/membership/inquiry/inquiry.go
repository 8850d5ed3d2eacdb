// Package inquiry decides whether an operator's command may go ahead. It is pure:
// the caller puts the questions, and this package says what the answers prove.
//
// The directory and gossip only say whom to ask. A node may be drained or removed
// on a Tiling, whose descriptors the ranges have confirmed. Where ranges may be
// unable to confirm anything, a Canvass of the stores takes its place.
package inquiry

import (
	"fmt"
	"math"
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/cluster/directory"
)

// Tiling collects confirmed descriptors. Each was its range's newest at some moment
// after the Tiling was made. They may overlap, since ranges change meanwhile.
type Tiling struct {
	table *directory.Table
	infos map[*seampb.Route]*seampb.ReplicaInfo
	// excused is set by Excuse.
	excused func(gap keys.Span) bool
}

// NewTiling returns a Tiling with nothing confirmed.
func NewTiling() *Tiling {
	return &Tiling{table: directory.New(), infos: map[*seampb.Route]*seampb.ReplicaInfo{}}
}

// Question asks the range that holds key to confirm its descriptor.
func Question(key []byte) *seampb.Request {
	return &seampb.Request{Read: &seampb.Read{Key: key, Mode: seampb.Read_CURRENT, Shape: seampb.Read_BOUNDS, Describe: true}}
}

// Take records the response to a Question.
func (t *Tiling) Take(response *seampb.Response) {
	if info := response.GetReplica(); response.GetError() == nil && t.table.Learn(info.GetRoute()) {
		t.infos[info.Route] = info
	}
}

// Gaps returns the parts of some spans that no range has confirmed yet.
func (t *Tiling) Gaps(spans ...keys.Span) (gaps []keys.Span) {
	for _, span := range spans {
		gaps = append(gaps, t.table.Gaps(span)...)
	}
	return gaps
}

// Pieces cuts some spans into their gaps, and the part in each range.
func (t *Tiling) Pieces(spans ...keys.Span) []keys.Span {
	pieces := t.Gaps(spans...)
	for _, span := range spans {
		for _, route := range t.table.Span(span, 0) {
			pieces = append(pieces, route.Range.Span().Intersect(span))
		}
	}
	return pieces
}

// Stores returns those that the ranges name.
func (t *Tiling) Stores() (stores []uint64) {
	for _, route := range t.table.Span(keys.Span{}, 0) {
		for _, m := range route.Range.Members {
			stores = append(stores, m.Store)
		}
	}
	slices.Sort(stores)
	return slices.Compact(stores)
}

// Voters returns the stores that vote in each range of a span.
func (t *Tiling) Voters(span keys.Span) (stores []uint64) {
	for _, route := range t.table.Span(span, 0) {
		stores = append(stores, route.Range.Voters()...)
	}
	return stores
}

// Ranges returns the leaders' accounts of the ranges that hold a span, unless there is a gap.
func (t *Tiling) Ranges(span keys.Span) (ranges []*seampb.ReplicaInfo, _ error) {
	if gaps := t.Gaps(span); len(gaps) > 0 {
		return nil, fmt.Errorf("no range has confirmed that it holds %v", gaps[0])
	}
	for _, route := range t.table.Span(span, 0) {
		ranges = append(ranges, t.infos[route])
	}
	return ranges, nil
}

// Excuse lets a store's removal go on beside ranges that do not answer, if the hints know them, and neither those nor the store's own
// answer has it in one. Such a range gives it no vote later, since a store that is leaving takes no replica.
func (t *Tiling) Excuse(store uint64, answer *seampb.InspectResponse, hints []*seampb.Route) {
	known := directory.New()
	known.LearnAll(hints)
	needed := slices.Concat(Concerning(store, answer, hints), known.Gaps(keys.Span{}))
	t.excused = func(gap keys.Span) bool { return !slices.ContainsFunc(needed, gap.Overlaps) }
}

// all is Ranges for every key, but for the gaps that are excused.
func (t *Tiling) all() (ranges []*seampb.ReplicaInfo, _ error) {
	for _, gap := range t.Gaps(keys.Span{}) {
		if t.excused == nil || !t.excused(gap) {
			return t.Ranges(gap)
		}
	}
	for _, route := range t.table.Span(keys.Span{}, 0) {
		ranges = append(ranges, t.infos[route])
	}
	return ranges, nil
}

// Replicated returns nil if every key of a span is in a range with a full set of
// caught-up voters, not counting the given store.
func (t *Tiling) Replicated(span keys.Span, without uint64) error {
	ranges, err := t.Ranges(span)
	for _, r := range ranges {
		d := r.Route.Range
		idle := func(m *seampb.Member) bool {
			return m.Learner || m.Store == without || slices.Contains(r.Behind, m.Store)
		}
		if n := len(slices.DeleteFunc(slices.Clone(d.Members), idle)); n < d.Wanted() {
			return fmt.Errorf("range %d has only %d replicas that are up to date", d.Id, n)
		}
	}
	return err
}

// HasCaughtUp returns nil if a store is up to date in each range of a span in which it votes.
func HasCaughtUp(store uint64, span keys.Span, t *Tiling) error {
	ranges, err := t.Ranges(span)
	for _, r := range ranges {
		if d := r.Route.Range; slices.Contains(d.Voters(), store) && slices.Contains(r.Behind, store) {
			return fmt.Errorf("the node has yet to catch up in range %d", d.Id)
		}
	}
	return err
}

// IsWhole returns nil if each range of a span has all the voters that so many stores allow, and they are all up to date.
func IsWhole(span keys.Span, stores int, t *Tiling) error {
	ranges, err := t.Ranges(span)
	for _, r := range ranges {
		d := r.Route.Range
		voters := d.Voters()
		if len(voters) < min(d.Wanted(), stores) || slices.ContainsFunc(voters, func(store uint64) bool { return slices.Contains(r.Behind, store) }) {
			return fmt.Errorf("the node's store is new, and range %d has yet to get a full set of working replicas", d.Id)
		}
	}
	return err
}

// Canvass is what the stores said of themselves when each was asked.
type Canvass struct {
	Cluster string
	// Nodes are those that one of them knows of, and Hints its directory.
	Nodes []*seampb.NodeStatus
	Hints []*seampb.Route
	// FivesMayShrink is set if ranges have five replicas only for as long as there are enough machines.
	FivesMayShrink bool
	// Answers are by store.
	Answers map[uint64]*seampb.InspectResponse
}

// name is what the operator calls a store.
func (c *Canvass) name(store uint64) string {
	if i := slices.IndexFunc(c.Nodes, func(n *seampb.NodeStatus) bool { return n.Store == store }); i >= 0 {
		return c.Nodes[i].Name()
	}
	return fmt.Sprint(store)
}

// writtenOff returns the stores that anyone knows to be gone, or about to be.
func (c *Canvass) writtenOff() map[uint64]bool {
	off := map[uint64]bool{}
	for _, n := range c.Nodes {
		off[n.Store] = n.State == seampb.NodeStatus_GONE
	}
	for _, answer := range c.Answers {
		for _, store := range answer.WrittenOff {
			off[store] = true
		}
	}
	return off
}

// WrittenOff lists them, in no order.
func (c *Canvass) WrittenOff() (stores []uint64) {
	for store, off := range c.writtenOff() {
		if off {
			stores = append(stores, store)
		}
	}
	return stores
}

// newest returns the newest descriptor of each key that anyone has shown.
func (c *Canvass) newest() *directory.Table {
	table := directory.New()
	for _, route := range c.Hints {
		table.Learn(route)
	}
	for _, n := range c.Nodes {
		for _, info := range c.Answers[n.Store].GetReplicas() {
			if len(info.Route.GetRange().GetMembers()) > 0 { // one that is not initialized knows no end
				table.Learn(info.Route)
			}
		}
	}
	return table
}

// corroborators returns a test for the members whose answers bear a descriptor out: those that
// have its replica, or an older one of its first key. A store that has moved on, or has
// nothing, may have helped to commit a later descriptor that nobody here knows of. So may one
// whose replica is outrun by its own log.
func (c *Canvass) corroborators() func(*seampb.Descriptor, *seampb.Member) bool {
	type replica struct{ store, rangeID uint64 }
	generations, holders := map[replica]uint64{}, map[uint64]*directory.Table{}
	for store, answer := range c.Answers {
		holders[store] = directory.New()
		for _, info := range answer.Replicas {
			d := info.Route.GetRange()
			if outrun(info) {
				generations[replica{store, d.GetId()}] = math.MaxUint64
			} else if generations[replica{store, d.GetId()}] = d.GetGeneration(); len(d.GetMembers()) > 0 {
				holders[store].Learn(info.Route)
			}
		}
	}
	return func(d *seampb.Descriptor, m *seampb.Member) bool {
		if generation, held := generations[replica{m.Store, d.Id}]; held || holders[m.Store] == nil {
			return held && generation <= d.Generation
		}
		older := holders[m.Store].Lookup(d.Start)
		return older != nil && older.Range.Generation <= d.Generation
	}
}

// outrun reports whether a replica's log may hold voters that its descriptor gives no hint of,
// as it does for a moment after a restart. Of two changes the first is committed, so that passes.
// One change is allowed for, unless it could make a sole voter need its learner.
func outrun(info *seampb.ReplicaInfo) bool {
	d := info.Route.GetRange()
	return info.LoggedMemberChanges > 1 || info.LoggedMemberChanges == 1 && len(d.GetMembers()) == 2 && len(d.Voters()) == 1
}
