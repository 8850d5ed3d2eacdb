package oracle

import (
	"errors"
	"fmt"
	"math"
	"sort"
	"strings"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/testing/checker/precedence"
)

// A sighting is a current read: it claims that its keys were all as of its timestamp
// at one instant between its call and its answer.
type sighting struct {
	first, limit    int
	at              int64
	began, answered int64
	from            string
}

func (s sighting) String() string {
	return fmt.Sprintf("[%d %d] %s read keys %d to %d at %d", s.began, s.answered, s.from, s.first, s.limit-1, s.at)
}

// A version is a change to a key. It has no write if only a read has shown it.
type version struct {
	at    int64
	write *Write
}

func (v version) String() string {
	if v.write == nil {
		return fmt.Sprintf("an unanswered write applied at %d", v.at)
	}
	w := v.write
	return fmt.Sprintf("[%d %d] %s of %q applied at %d", w.began, w.answered, chain(w.write.Mutation), w.write.Key, v.at)
}

// A lineage is one key's versions, oldest first, as operations of a graph.
type lineage []placed

type placed struct {
	at int64
	op precedence.Op
	// idleUntil is when it was answered, if it is a plain span delete that surely found the key absent. Otherwise it is 0.
	idleUntil int64
}

type graph = precedence.Graph[fmt.Stringer]

// place puts an operation between two of the versions.
func (l lineage) place(g *graph, op precedence.Op, before, after int) {
	if before >= 0 && l[before].op != op {
		g.Order(l[before].op, op)
	}
	if after < len(l) && l[after].op != op {
		g.Order(op, l[after].op)
	}
}

// after returns the position of the first version later than a timestamp.
func (l lineage) after(at int64) int {
	return sort.Search(len(l), func(i int) bool { return l[i].at > at })
}

// missedBy returns the position of the first version that a read must precede. A span delete that was under way beside the read,
// and found the key absent, has left nothing to see. The read may then follow it.
func (l lineage) missedBy(s sighting) int {
	i := l.after(s.at)
	for i < len(l) && l[i].idleUntil > s.began {
		i++
	}
	return i
}

// checkOrder holds writes, transactions and current reads to real time, across keys: that is strict
// serializability. Timestamps order the versions of one key, but say nothing of the order of two keys' writes.
func (h *History) checkOrder(replays []*replay) error {
	var g graph
	txns, lineages := map[*Txn]precedence.Op{}, make([]lineage, len(h.keys))
	for k := range h.keys {
		for i, v := range h.versions(k) {
			p := placed{at: v.at}
			switch w := v.write; {
			case w == nil:
				p.op = g.Add(v, 0, math.MaxInt64)
			case w.txn == nil:
				p.op = g.Add(v, w.began, w.answered)
				if w.deletesSpan() && replays[k].surelyAbsentAt(v.at-1) {
					p.idleUntil = w.answered
				}
			default:
				p.op = w.txn.in(&g, txns)
			}
			lineages[k].place(&g, p.op, i-1, i)
			lineages[k] = append(lineages[k], p)
		}
	}
	for _, s := range h.sightings {
		read := g.Add(s, s.began, s.answered)
		for _, l := range lineages[s.first:s.limit] {
			l.place(&g, read, l.after(s.at)-1, l.missedBy(s))
		}
	}
	for _, t := range h.txns {
		t.observed(func(span keys.Span) {
			first, limit := h.within(span)
			for _, l := range lineages[first:limit] {
				l.place(&g, t.in(&g, txns), l.after(t.outcome.Timestamp-1)-1, l.after(t.outcome.Timestamp-1))
			}
		})
	}
	var lines []string
	for _, op := range g.Contradiction() {
		lines = append(lines, op.String())
	}
	if lines == nil {
		return nil
	}
	return errors.New("not linearizable: each of these must precede the next, and the last the first:\n  " + strings.Join(lines, "\n  "))
}

// versions returns the known changes to a key, oldest first.
func (h *History) versions(key int) (versions []version) {
	for _, p := range timeline(h.points[key]) {
		if p.from == "" || p.write != nil && (p.write.txn != nil || changes(p.write.write.Mutation, p.reply)) {
			versions = append(versions, version{p.at, p.write})
		}
	}
	return versions
}

// in returns the transaction's one operation in a graph.
func (t *Txn) in(g *graph, added map[*Txn]precedence.Op) precedence.Op {
	if _, ok := added[t]; !ok {
		added[t] = g.Add(t, t.began, t.answered)
	}
	return added[t]
}
