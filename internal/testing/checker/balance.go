package checker

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"
	"strconv"
)

// A balance is a counter to which transactions add. Such adds need not report a total, and those that do not
// may share a timestamp, in an order that nobody is told. But each has a known timestamp, so the balance is known at every moment.
type balance struct {
	*key
	adds []*step // by timestamp
	// sums[i] is the total of the first i adds.
	sums []int64
}

func (k *key) isBalance() bool {
	return slices.ContainsFunc(k.touches, func(t touch) bool { return t.op.Kind == Add && t.op.txn != nil })
}

func (k *key) judgeBalance() {
	b := &balance{key: k, sums: []int64{0}}
	for _, s := range k.steps {
		switch {
		case s.op.IsRead() || s.op.Outcome == Refused:
		case s.op.Kind != Add || !s.certain:
			k.fail(Undecided, "a balance has a change of unknown size or time", s.op)
			return
		default:
			b.adds = append(b.adds, s)
		}
	}
	slices.SortStableFunc(b.adds, func(x, y *step) int { return cmp.Compare(x.ts, y.ts) })
	for i, s := range b.adds {
		b.sums = append(b.sums, b.sums[i]+s.op.Delta)
	}
	l := lineage{versions: b.adds, shared: true}
	due := b.acknowledged()
	for _, s := range k.steps {
		switch {
		case s.op.IsRead():
			at := b.checkRead(s, due(s))
			if s.op.isCurrent() && !s.op.Snapshot {
				l.reads = append(l.reads, placedRead{s.op, b.upTo(at), b.upTo(cmp.Or(s.op.committed, at))})
			}
		case s.op.Outcome == Refused:
			if b.checkDecline(s); s.op.committed != 0 {
				b.checkDeclineAt(s.op, s.op.committed)
				l.reads = append(l.reads, placedRead{s.op, b.upTo(s.op.committed), b.upTo(s.op.committed)})
			}
		default:
			if b.checkAdd(s); !s.op.noTotal {
				l.reads = append(l.reads, placedRead{s.op, b.upTo(s.ts - 1), b.upTo(s.ts)})
			}
		}
	}
	if len(k.violations) == 0 {
		k.lineage = l
	}
}

// upTo counts the adds at or before a timestamp.
func (b *balance) upTo(ts int64) int {
	return sort.Search(len(b.adds), func(i int) bool { return b.adds[i].ts > ts })
}

// acknowledged returns a function that gives, of the adds that had returned when a step
// began, the one with the latest timestamp, or nil.
func (b *balance) acknowledged() func(*step) *step {
	byReturn := slices.SortedFunc(slices.Values(b.adds), func(x, y *step) int { return cmp.Compare(x.ret, y.ret) })
	latest := make([]*step, len(byReturn)+1)
	for i, s := range byReturn {
		if latest[i+1] = latest[i]; i == 0 || s.ts > latest[i].ts {
			latest[i+1] = s
		}
	}
	return func(s *step) *step {
		return latest[sort.Search(len(byReturn), func(i int) bool { return byReturn[i].ret >= s.call })]
	}
}

// checkRead holds a read to the sum of the adds up to its timestamp, which it returns.
func (b *balance) checkRead(s, due *step) (at int64) {
	at = cmp.Or(s.seenAt, s.seen.TS, math.MinInt64)
	n, want := b.upTo(at), Row{}
	if n > 0 {
		want = Row{Value: strconv.FormatInt(b.sums[n], 10), TS: b.adds[n-1].ts}
	}
	switch {
	case s.seen.Value != want.Value || s.seen.TS != 0 && s.seen.TS != want.TS:
		seen, _ := strconv.ParseInt(s.seen.Value, 10, 64)
		b.fail(Balanced, fmt.Sprintf("the adds up to %d come to %v, but %v was seen", at, want, s.seen), b.culprit(seen-b.sums[n]), s.op)
	case s.op.isCurrent() && due != nil && due.ts > at:
		b.fail(Linearizable, "a current read lacks an add that was acknowledged before it began", due.op, s.op)
	}
	return at
}

// culprit finds an add that explains a difference, by being missing or being there too often.
func (b *balance) culprit(difference int64) *Op {
	for _, t := range b.touches {
		if t.op.Kind == Add && (t.op.Delta == difference || t.op.Delta == -difference) {
			return t.op
		}
	}
	return nil
}

// checkAdd holds an add to its total and its floor. Of the debits at its timestamp whose floors are
// no lower, one ran last. At best that followed all the credits there, and no other debit.
func (b *balance) checkAdd(s *step) {
	first, end := b.upTo(s.ts-1), b.upTo(s.ts)
	most := b.sums[first] + s.op.Delta
	for _, other := range b.adds[first:end] {
		switch o := other.op; {
		case other == s:
		case !s.op.noTotal:
			b.fail(Timestamps, "an add that returned its total shares its timestamp", o, s.op)
			return
		case o.Delta > 0, s.op.Delta < 0 && s.op.Floor != nil && o.Floor != nil && *o.Floor >= *s.op.Floor:
			most += o.Delta
		}
	}
	if !s.op.noTotal && s.op.Total != most {
		b.fail(Balanced, fmt.Sprintf("the adds up to %d come to %d, but the total is given as %d", s.ts, most, s.op.Total), b.culprit(s.op.Total-most), s.op)
	}
	if s.op.Floor != nil && most < *s.op.Floor {
		b.fail(Floor, fmt.Sprintf("an add took the total to %d", most), s.op)
	}
}

// checkDeclineAt holds a transaction's decline to the balance just before its timestamp, which it shares with no add.
func (b *balance) checkDeclineAt(op *Op, ts int64) {
	switch n := b.upTo(ts - 1); {
	case n != b.upTo(ts):
		b.fail(Timestamps, "a declined transaction has the timestamp of an add", b.adds[n].op, op)
	case op.Floor == nil || b.sums[n]+op.Delta >= *op.Floor:
		b.fail(Floor, fmt.Sprintf("an add was refused though the total was %d", b.sums[n]), op)
	case !op.noTotal && op.Total != b.sums[n]:
		b.fail(Floor, fmt.Sprintf("an add was refused at a total of %d, when it was %d", op.Total, b.sums[n]), op)
	}
}

// checkDecline requires that the add would have passed its floor in some order of the adds
// that overlap it, and that the total which it reports lies between the extremes of those orders.
func (b *balance) checkDecline(s *step) {
	var least, most int64
	for _, other := range b.adds {
		switch delta := other.op.Delta; {
		case other.ret < s.call:
			least, most = least+delta, most+delta
		case other.call <= s.ret:
			least, most = least+min(delta, 0), most+max(delta, 0)
		}
	}
	switch op := s.op; {
	case op.Floor == nil || least+op.Delta >= *op.Floor:
		b.fail(Floor, fmt.Sprintf("an add was refused though the total was at least %d", least), op)
	case !op.noTotal && (op.Total < least || op.Total > most || op.Total+op.Delta >= *op.Floor):
		b.fail(Floor, fmt.Sprintf("an add was refused at a total of %d, when it was from %d to %d", op.Total, least, most), op)
	}
}
