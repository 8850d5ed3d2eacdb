package systemapi

import (
	"bytes"
	"cmp"
	"fmt"
	"net"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/wire"
)

// An entry for a span delete has what a range or a coordinator has deleted, and never what its caller claims. The pieces
// of one call are joined when the trail is read. Entries that come too fast are folded into one that covers them all.

const (
	// mostPieces is how many pieces of one call a node lists one by one.
	mostPieces = 16
	// Once a node holds maxUnwritten, it folds the entries of each caller that has callerShare. At maxFolded it refuses new callers.
	callerShare, maxFolded = 2 << 10, 3 * maxUnwritten
	// shownKey is the most that an entry takes to quote a key.
	shownKey = 170
)

// Deletes is what one request deletes.
type Deletes struct {
	// Call is the same in each attempt at it, and in each piece of a span.
	Call  uint64
	Spans []keys.Span
	// Timestamp is 0 unless they are known to be deleted.
	Timestamp int64
	// InTransaction is set if the request may do more than delete one span.
	InTransaction bool
}

// A deletion is an entry of the trail of span deletes. Its span covers count deletes, or is the one.
type deletion struct {
	time                   int64
	by, from, node, action string
	caller, call           uint32
	span                   keys.Span
	count                  int
	unsure, piece          bool
}

func (s *Service) deletionsOf(by *seampb.Actor, of Deletes) (list []deletion) {
	e := s.entry(by, "span delete", "")
	if of.InTransaction {
		e.Action = "transaction with a span delete"
	}
	for _, span := range of.Spans {
		if !span.Empty() {
			list = append(list, deletion{
				time: cmp.Or(of.Timestamp, e.Time), by: e.By, from: e.From, node: e.Node, action: e.Action,
				caller: callerOf(e), call: uint32(of.Call ^ of.Call>>32),
				span: keys.Span{Start: bytes.Clone(span.Start), End: bytes.Clone(span.End)}, count: 1, unsure: of.Timestamp == 0, piece: !of.InTransaction,
			})
		}
	}
	return list
}

// callerOf leaves out the port, since one call reaches several nodes by several.
func callerOf(e *seampb.AuditEntry) uint32 {
	host, _, _ := net.SplitHostPort(e.From)
	return uint32(xxhash.Sum64String(e.By + "\n" + host))
}

// Shorten quotes a key, and leaves room in an entry for a second.
func Shorten(key []byte) string {
	quoted := strconv.Quote(string(key[:min(len(key), shownKey)]))
	if len(quoted) > shownKey {
		return quoted[:shownKey] + "..."
	}
	return quoted
}

const unsureNote = ", outcome unknown"

func (d *deletion) entry() *seampb.AuditEntry {
	detail := "[" + Shorten(d.span.Start) + ", " + Shorten(d.span.End) + ")"
	if d.count > 1 {
		detail = fmt.Sprint(d.count, " spans within ", detail)
	}
	if d.unsure {
		detail += unsureNote
	}
	return &seampb.AuditEntry{Time: d.time, By: d.by, From: d.from, Node: d.node, Action: d.action, Detail: detail}
}

// record has the same key on each node that sees the same delete. The trail takes its room from the caller with the most keys.
func (d *deletion) record() *seampb.SystemRecord {
	e := d.entry()
	key := fmt.Sprintf("%s%08x/%08x%08x", SpanDeletes, d.caller, d.call, uint32(xxhash.Sum64(fmt.Appendln(nil, d.moment(), e.Detail))))
	return &seampb.SystemRecord{Key: key, Value: wire.Encode(e)}
}

// moment is the same in all the attempts of a minute whose outcome is unknown.
func (d *deletion) moment() int64 {
	if d.unsure {
		return d.time / int64(time.Minute)
	}
	return d.time
}

func (d *deletion) size() int {
	return 100 + len(d.by) + len(d.node) + min(len(d.span.Start), shownKey) + min(len(d.span.End), shownKey)
}

// fold makes d cover another too.
func (d *deletion) fold(other deletion) {
	if bytes.Compare(other.span.Start, d.span.Start) < 0 {
		d.span.Start = other.span.Start
	}
	if keys.CompareEnds(other.span.End, d.span.End) > 0 {
		d.span.End = other.span.End
	}
	d.time, d.count, d.unsure = min(d.time, other.time), d.count+other.count, d.unsure || other.unsure
}

// deletions is a list that only new callers can take past a bound, and in which no caller can hide a delete of its own or of another.
type deletions []deletion

func (l *deletions) add(d deletion) {
	ofCall := func(o deletion) bool {
		return d.piece && o.piece && o.caller == d.caller && o.call == d.call && o.unsure == d.unsure
	}
	all, own, pieces, last := 0, 0, 0, -1
	for i := range *l {
		o := &(*l)[i]
		if all += o.size(); o.caller != d.caller {
			continue
		} else if o.call == d.call && o.count == 1 && d.count == 1 && o.moment() == d.moment() && o.span.Covers(d.span) {
			return
		} else if ofCall(*o) {
			pieces += o.count
		}
		own, last = own+o.size(), i
	}
	switch {
	case pieces >= mostPieces:
		*l = slices.DeleteFunc(*l, func(o deletion) bool {
			if ofCall(o) {
				d.fold(o)
			}
			return ofCall(o)
		})
	case all >= maxUnwritten && own >= callerShare, all >= maxFolded && own > 0:
		(*l)[last].fold(d)
		return
	}
	*l = append(*l, d)
}

// admits reports whether the node has room for a caller's entry, beside one for each that is under way. It runs under mu.
func (u *unwritten) admits(caller uint32) bool {
	size, callers := 0, map[uint32]bool{}
	for _, d := range u.deletes {
		size, callers[d.caller] = size+d.size(), true
	}
	for asked := range u.underWay {
		if len(*asked) > 0 && !callers[(*asked)[0].caller] {
			size, callers[(*asked)[0].caller] = size+(*asked)[0].size(), true
		}
	}
	return callers[caller] || size < maxFolded
}

// byCaller folds the list to one entry for each caller.
func (l deletions) byCaller() (folded deletions) {
	for _, d := range l {
		if i := slices.IndexFunc(folded, func(o deletion) bool { return o.caller == d.caller }); i >= 0 {
			folded[i].fold(d)
		} else {
			folded = append(folded, d)
		}
	}
	return folded
}

var detailForm = regexp.MustCompile(`^(?:(\d+) spans within )?\[("(?:[^"\\]|\\.)*"), ("(?:[^"\\]|\\.)*")\)(` + unsureNote + `)?$`)

// deletionIn is the reverse of entry, unless a key was shortened.
func deletionIn(e *seampb.AuditEntry) (_ deletion, ok bool) {
	m := detailForm.FindStringSubmatch(e.Detail)
	if m == nil {
		return deletion{}, false
	}
	count, _ := strconv.Atoi(m[1])
	start, badStart := strconv.Unquote(m[2])
	end, badEnd := strconv.Unquote(m[3])
	return deletion{
		time: e.Time, by: e.By, from: e.From, node: e.Node, action: e.Action,
		span: keys.Span{Start: []byte(start), End: []byte(end)}, count: max(count, 1), unsure: m[4] != "",
	}, badStart == nil && badEnd == nil
}

// joinPieces takes the entries of one call. It joins those of one minute that adjoin or were folded, and leaves out a doubt that one of them settles.
func joinPieces(entries []*seampb.AuditEntry) (out []*seampb.AuditEntry) {
	var pieces, joined deletions
	for _, e := range entries {
		if d, ok := deletionIn(e); ok {
			pieces = append(pieces, d)
		} else {
			out = append(out, e)
		}
	}
	slices.SortStableFunc(pieces, func(a, b deletion) int { return bytes.Compare(a.span.Start, b.span.Start) })
	near := func(a, b deletion) bool { return time.Duration(a.time-b.time).Abs() < time.Minute }
	folded := slices.ContainsFunc(pieces, func(d deletion) bool { return d.count > 1 && !d.unsure })
	for _, d := range pieces {
		switch n := len(joined) - 1; {
		case d.unsure:
		case n >= 0 && near(joined[n], d) && folded:
			joined[n].fold(d)
		case n >= 0 && near(joined[n], d) && len(d.span.Start) > 0 && bytes.Equal(joined[n].span.End, d.span.Start):
			joined[n].span.End, joined[n].time = d.span.End, min(joined[n].time, d.time)
		default:
			joined = append(joined, d)
		}
	}
	for _, d := range pieces {
		if d.unsure && !slices.ContainsFunc(joined, func(o deletion) bool { return near(o, d) && o.span.Covers(d.span) }) {
			joined = append(joined, d)
		}
	}
	for _, d := range joined {
		out = append(out, d.entry())
	}
	return out
}
