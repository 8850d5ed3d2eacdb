package checker

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"
	"time"
)

// timeline is a key's versions in timestamp order, built from the whole history
// so that a read is also held to writes acknowledged after it. It lacks only
// the floating deletes, whose timestamps nobody was told: those of spans, and
// those with unknown outcomes.
type timeline struct {
	*key
	versions []version // the first is the key's initial absence
	floating []*step
	// acked lists, in order of time, each rise of the newest version acknowledged.
	acked []ack
}

type version struct {
	*step
	// It was seen as late as lastSeenAt, by lastSeen.
	lastSeenAt int64
	lastSeen   *Op
	// gone saw the key absent at the earliest timestamp before the next version.
	gone *step
}

type ack struct {
	time    time.Duration
	version int
}

// checkTimeline holds everything that was seen at a known timestamp to the
// state at that timestamp.
func (k *key) checkTimeline() {
	t := k.newTimeline()
	for _, s := range k.steps {
		if s.writes && s.ts != 0 && s.op.Kind != Add {
			s.seenAt = s.ts - 1
		}
		if s.seen != nil && s.seenAt != 0 {
			t.place(s)
		}
	}
	t.checkAbsences()
	for _, d := range t.floating {
		if d.certain && d.op.TS != 0 {
			t.checkSpanDelete(d)
		}
	}
}

func (k *key) newTimeline() *timeline {
	t := &timeline{key: k, versions: []version{{step: &step{ts: math.MinInt64}}}, acked: []ack{{time: math.MinInt64}}}
	for _, s := range k.steps {
		if s.writes && s.ts != 0 {
			t.versions = append(t.versions, version{step: s, lastSeenAt: s.ts})
		} else if s.writes && s.value == "" {
			t.floating = append(t.floating, s)
		}
	}
	slices.SortStableFunc(t.versions, func(a, b version) int { return cmp.Compare(a.ts, b.ts) })
	for i := 1; i < len(t.versions); i++ {
		v, older := t.versions[i], t.versions[i-1]
		if v.ts == older.ts {
			k.fail(Timestamps, "two versions have one timestamp", older.op, v.op)
		}
		if v.op.Outcome != OK {
			continue
		}
		for len(t.acked) > 1 && t.acked[len(t.acked)-1].time >= v.ret {
			if top := t.versions[t.acked[len(t.acked)-1].version]; top.call > v.ret {
				k.fail(Timestamps, "a later write has an earlier timestamp", v.op, top.op)
			}
			t.acked = t.acked[:len(t.acked)-1]
		}
		t.acked = append(t.acked, ack{v.ret, i})
	}
	return t
}

// ackedBefore is the index of the newest version acknowledged before s began.
func (t *timeline) ackedBefore(s *step) int {
	i := sort.Search(len(t.acked), func(i int) bool { return t.acked[i].time >= s.call })
	return t.acked[max(i-1, 0)].version
}

// place compares what s saw with the newest version at or before s.seenAt.
func (t *timeline) place(s *step) {
	i := sort.Search(len(t.versions), func(i int) bool { return t.versions[i].ts > s.seenAt }) - 1
	v := &t.versions[i]
	if due := t.ackedBefore(s); s.op.IsRead() && s.op.isCurrent() && due > i {
		t.fail(s.op.exactness(), "a scan's snapshot is older than a write acknowledged before it began", t.versions[due].op, s.op)
		return
	}
	switch s.seen.Value {
	case v.value:
		if s.seenAt > v.lastSeenAt {
			v.lastSeenAt, v.lastSeen = s.seenAt, s.op
		}
	case "":
		if v.gone == nil || s.seenAt < v.gone.seenAt {
			v.gone = s
		}
	default:
		t.wrong(s, v, "")
	}
}

func (t *timeline) wrong(s *step, v *version, why string, evidence ...*Op) {
	what := fmt.Sprintf("at %d it held %v, but %v was seen%s", s.seenAt, Row{Value: v.value, TS: v.ts}, s.seen, why)
	t.fail(s.op.exactness(), what, append(evidence, v.op, s.op)...)
}

// checkAbsences finds a floating delete for every version that was seen gone.
// Each delete happens once, so this is a bipartite matching.
func (t *timeline) checkAbsences() {
	explains := make([]*version, len(t.floating))
	var match func(v *version, tried map[int]bool) bool
	match = func(v *version, tried map[int]bool) bool {
		for i, d := range t.floating {
			if !t.canRemove(d, v) || tried[i] {
				continue
			}
			tried[i] = true
			if explains[i] == nil || match(explains[i], tried) {
				explains[i] = v
				return true
			}
		}
		return false
	}
	for i := range t.versions {
		switch v := &t.versions[i]; {
		case v.gone == nil:
		case v.gone.seenAt <= v.lastSeenAt:
			t.wrong(v.gone, v, fmt.Sprintf(", and it was still there at %d", v.lastSeenAt), v.lastSeen)
		case !match(v, map[int]bool{}):
			t.wrong(v.gone, v, ", and no delete explains that")
		}
	}
}

// canRemove reports whether d can have deleted v between its last sighting and
// the first sighting of its absence.
func (t *timeline) canRemove(d *step, v *version) bool {
	if d.call > v.gone.ret || d.certain && d.op.TS != 0 && d.op.TS <= v.lastSeenAt {
		return false
	}
	return t.versions[t.ackedBefore(d)].ts <= v.ts
}

// checkSpanDelete looks for a timestamp at which an acknowledged span delete
// can have removed the key: after every write acknowledged before it began, no
// later than the timestamp it reported, and under no version seen afterwards.
func (t *timeline) checkSpanDelete(d *step) {
	for i := t.ackedBefore(d); t.versions[i].value != ""; i++ {
		v := t.versions[i]
		if v.lastSeenAt >= d.op.TS {
			t.fail(SpanDelete, fmt.Sprintf("%s was still there at %d", v.value, v.lastSeenAt), v.op, d.op, v.lastSeen)
			return
		}
		if i+1 == len(t.versions) || t.versions[i+1].ts > v.lastSeenAt+1 {
			return
		}
	}
}
