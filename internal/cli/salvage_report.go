package cli

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/salvage"
	"github.com/seamkv/seam/internal/ops/admin"
	"github.com/seamkv/seam/internal/ops/restore"
	"github.com/seamkv/seam/internal/txn/steps"
)

// salvageJSON is a salvage's plan or, once it is done, its report.
type salvageJSON struct {
	Cluster string         `json:"cluster"`
	Nodes   []survivorJSON `json:"nodes"`
	// Missing says why each of the other nodes takes no part.
	Missing    []string `json:"missing"`
	SoundSpans int      `json:"sound_spans"`
	// Doubtful spans are in key order.
	Doubtful     []doubtfulSpanJSON `json:"doubtful"`
	Transactions []doubtJSON        `json:"transactions"`
	// Unreadable describes the damaged parts of replicas that were passed over.
	Unreadable []string `json:"unreadable,omitempty"`
	// FirstRangeLost is set if the settings and policies are the nodes' copies, since no replica of that range is left.
	FirstRangeLost bool `json:"first_range_lost,omitempty"`
	Done           bool `json:"done"`
}

type survivorJSON struct {
	ID   uint64 `json:"id"`
	Addr string `json:"addr"`
	// DamagedIn is the opening of its store in which the salvage met damage, if it did. A later one may have been mended.
	DamagedIn uint64 `json:"damaged_in,string,omitempty"`
}

type doubtfulSpanJSON struct {
	Start string `json:"start"`
	End   string `json:"end"`
	// Support is "unrecorded", "minority" or "none".
	Support string `json:"support"`
	Reason  string `json:"reason"`
	// From is the node that it is taken from, if any.
	From string `json:"from"`
	// No write up to Until is missing.
	Until int64 `json:"until,string"`
}

// doubtJSON is some of a session's work.
type doubtJSON struct {
	Session    string   `json:"session"`
	Opened     int64    `json:"opened,string"`
	Home       string   `json:"home"`
	RequestIDs []string `json:"request_ids"`
	// Fate is "undecided", "presumed" or "partial".
	Fate string           `json:"fate"`
	Legs []settledLegJSON `json:"legs"`
}

type settledLegJSON struct {
	Key string `json:"key"`
	// End is nil unless it is of a span.
	End *string `json:"end,omitempty"`
	// State is "applied", "dropped" or "unseen".
	State string `json:"state"`
	// Locked is the time up to which the key has every write.
	Locked int64 `json:"locked,string"`
	// Writes are in order, if they are known. A put has its value.
	Writes []string `json:"writes,omitempty"`
}

var fates = map[salvage.Fate]string{salvage.Undecided: "undecided", salvage.Presumed: "presumed", salvage.Partial: "partial"}

func describeSalvage(run *admin.Salvage, result *salvage.Result) (salvageJSON, error) {
	r := salvageJSON{Cluster: run.Cluster, Missing: run.Missing(), Doubtful: []doubtfulSpanJSON{}, Transactions: []doubtJSON{}, FirstRangeLost: result.First == nil}
	earlier, err := readEarlierSalvage(result.First.GetSalvageReport())
	if err != nil {
		return r, fmt.Errorf("the report of an earlier salvage: %w", err)
	}
	for _, v := range run.Survivors {
		node := survivorJSON{ID: v.Store, Addr: run.Addrs[v.Store]}
		if v.Broken != "" || slices.ContainsFunc(result.Unreadable, func(s *salvage.Source) bool { return s.Store == v.Store }) {
			node.DamagedIn = run.Boot(v.Store)
		}
		r.Nodes = append(r.Nodes, node)
	}
	for _, s := range result.Sources {
		if s = earlier.lower(s); !s.Doubtful() {
			r.SoundSpans++
			continue
		}
		r.Doubtful = append(r.Doubtful, doubtfulSpanJSON{
			Start: keys.Escape(s.Start), End: keys.Escape(s.End), Support: strings.ToLower(s.Support.String()),
			Reason: s.Reason, From: run.Addrs[s.Store], Until: s.Complete,
		})
	}
	if slices.ContainsFunc(result.Sources, (*salvage.Source).GetInDoubt) {
		r.Transactions = append(r.Transactions, earlier.transactions...)
	}
	for _, d := range result.Doubts {
		ids := []string{}
		for _, id := range d.RequestIDs {
			ids = append(ids, keys.Escape(id))
		}
		r.Transactions = append(r.Transactions, doubtJSON{
			Session: fmt.Sprintf("%016x", d.Session.Nonce), Opened: d.Session.Opened, Home: keys.Escape(d.Session.Home), RequestIDs: ids, Fate: fates[d.Fate],
			Legs: slices.Concat(describeLegs(d.Applied, "applied"), describeLegs(d.Dropped, "dropped"), describeLegs(d.Unseen, "unseen")),
		})
	}
	for _, s := range result.Unreadable {
		r.Unreadable = append(r.Unreadable, fmt.Sprintf("range %d on %s, from %q to %q: %s", s.Range, run.Addrs[s.Store], s.Start, s.End, s.Reason))
	}
	return r, nil
}

// earlierSalvage is what the report says of the salvage from which the cluster was restored, if it was.
type earlierSalvage struct {
	doubtful     *keys.Map[*salvage.Source]
	transactions []doubtJSON
}

func readEarlierSalvage(packed []byte) (earlierSalvage, error) {
	e := earlierSalvage{doubtful: keys.NewMap[*salvage.Source]()}
	if len(packed) == 0 {
		return e, nil
	}
	var report salvageJSON
	encoded, err := restore.UnpackReport(packed)
	if err = cmp.Or(err, json.Unmarshal(encoded, &report)); err != nil {
		return e, err
	}
	for _, s := range report.Doubtful {
		start, badStart := keys.Unescape(s.Start)
		end, badEnd := keys.Unescape(s.End)
		if err := cmp.Or(badStart, badEnd); err != nil {
			return e, err
		}
		support := salvage.Support(salvage.Support_value[strings.ToUpper(s.Support)])
		e.doubtful = e.doubtful.Assign(keys.Span{Start: start, End: end}, &salvage.Source{Support: support, Complete: s.Until})
	}
	e.transactions = report.Transactions
	return e, nil
}

// lower returns a source that vouches for no more than the earlier salvage did, while that one's doubt lasts.
func (e earlierSalvage) lower(s *salvage.Source) *salvage.Source {
	if !s.InDoubt {
		return s
	}
	support, until := salvage.Support_SOUND, s.Intact
	for piece := range e.doubtful.Overlapping(s.Span()) {
		if was := piece.Value; was != nil {
			support, until = min(support, was.Support), min(until, was.Complete)
		}
	}
	if support == salvage.Support_SOUND && s.Intact == 0 { // an upgrade lost no write
		return s
	} else if support == salvage.Support_SOUND { // the report is lost, or was too large to keep
		support = salvage.Support_MINORITY
	}
	if until <= 1 { // which stands for any time
		until = 0
	}
	s = proto.CloneOf(s)
	if s.Doubtful() {
		s.Reason += ", and "
	}
	s.Support, s.Complete, s.Reason = min(s.Support, support), min(s.Complete, until), s.Reason+"it is still in doubt from an earlier salvage"
	return s
}

func describeLegs(legs []steps.Part, state string) (shown []settledLegJSON) {
	for _, l := range legs {
		leg := settledLegJSON{Key: keys.Escape(l.Key), State: state, Locked: l.Grant}
		if l.IsSpan() {
			leg.End = new(keys.Escape(l.End))
		}
		for c := range l.Each() {
			switch c.Kind {
			case steps.Put:
				leg.Writes = append(leg.Writes, "put "+keys.Escape(c.Value))
			case steps.Add:
				leg.Writes = append(leg.Writes, fmt.Sprint("add ", c.Delta))
			case steps.Delete:
				leg.Writes = append(leg.Writes, "delete")
			}
		}
		shown = append(shown, leg)
	}
	return shown
}

func (r salvageJSON) write(w io.Writer) {
	var addrs []string
	for _, n := range r.Nodes {
		addrs = append(addrs, n.Addr)
	}
	slices.Sort(addrs)
	fmt.Fprintf(w, "Cluster %s has %s left: %s.\n", r.Cluster, plural(len(addrs), "node"), strings.Join(addrs, ", "))
	for _, why := range slices.Concat(r.Missing, r.Unreadable) {
		fmt.Fprintf(w, "Left out: %s\n", why)
	}
	if r.FirstRangeLost {
		fmt.Fprintln(w, "The first range is lost, and the audit trail with it. The settings and policies are the nodes' copies, so check them after the restore.")
	}
	fmt.Fprintf(w, "%s, with every acknowledged write. %s.\n", plural(r.SoundSpans, "sound span"), plural(len(r.Doubtful), "doubtful span"))
	if len(r.Doubtful) == 0 {
		return
	}
	t := newTable(w, "START", "END", "WRITES MAY BE MISSING AFTER", "WHY")
	for _, s := range joinAlike(r.Doubtful) {
		t.row(s.Start, s.End, cmp.Or(utc(s.Until), "any time"), s.Reason)
	}
	t.Flush()
	if len(r.Transactions) > 0 {
		fmt.Fprintln(w, "Transactions on these keys are in doubt. With --json, the values are shown whole.")
		t = newTable(w, "SESSION", "FATE", "KEY", "REQUEST ID", "LOCKED", "LEG", "WRITES")
		for _, a := range r.Transactions {
			for _, l := range a.Legs {
				if l.End != nil {
					l.Key += ".." + *l.End
				}
				isID := map[bool]string{true: "yes"}[slices.Contains(a.RequestIDs, l.Key)]
				t.row(a.Session, a.Fate, l.Key, isID, utc(l.Locked), l.State, fmt.Sprintf("%.60s", strings.Join(l.Writes, ", ")))
			}
		}
		t.Flush()
		fmt.Fprintln(w, "A dropped key may have been about to be written, or not. Make a dropped write only if your records show that it is missing.")
	}
	fmt.Fprintln(w, "A transaction whose write is missing keeps its other writes, whether it is listed or not.")
}

// joinAlike makes one row of neighbors that are doubtful for the same reason.
func joinAlike(spans []doubtfulSpanJSON) (rows []doubtfulSpanJSON) {
	for _, s := range spans {
		if last := len(rows) - 1; last >= 0 && rows[last].End == s.Start && rows[last].Reason == s.Reason {
			rows[last].End, rows[last].Until = s.End, min(rows[last].Until, s.Until)
		} else {
			rows = append(rows, s)
		}
	}
	return rows
}

func utc(timestamp int64) string {
	if timestamp == 0 {
		return ""
	}
	return time.Unix(0, timestamp).UTC().Format("2006-01-02T15:04:05.000Z")
}
