package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/salvage"
	"github.com/seamkv/seam/internal/ops/admin"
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
	Transactions []attemptJSON      `json:"transactions"`
	// Unreadable describes the damaged replicas that were passed over.
	Unreadable []string `json:"unreadable,omitempty"`
	Done       bool     `json:"done"`
}

type survivorJSON struct {
	ID   uint64 `json:"id"`
	Addr string `json:"addr"`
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

type attemptJSON struct {
	ID        string `json:"id"`
	RequestID string `json:"request_id,omitempty"`
	Born      int64  `json:"born,string"`
	Home      string `json:"home"`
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
	// Writes are those of each branch, if they are known. A put has its value.
	Writes []string `json:"writes,omitempty"`
}

var fates = map[salvage.Fate]string{salvage.Undecided: "undecided", salvage.Presumed: "presumed", salvage.Partial: "partial"}

func describeSalvage(run *admin.Salvage, result *salvage.Result) salvageJSON {
	r := salvageJSON{Cluster: run.Cluster, Missing: run.Missing(), Doubtful: []doubtfulSpanJSON{}, Transactions: []attemptJSON{}}
	for _, v := range run.Survivors {
		r.Nodes = append(r.Nodes, survivorJSON{v.Store, run.Addrs[v.Store]})
	}
	for _, s := range result.Sources {
		if !s.Doubtful() {
			r.SoundSpans++
			continue
		}
		r.Doubtful = append(r.Doubtful, doubtfulSpanJSON{
			Start: keys.Escape(s.Start), End: keys.Escape(s.End), Support: strings.ToLower(s.Support.String()),
			Reason: s.Reason, From: run.Addrs[s.Store], Until: s.Complete,
		})
	}
	for _, d := range result.Doubts {
		r.Transactions = append(r.Transactions, attemptJSON{
			ID: fmt.Sprintf("%016x", d.Nonce), RequestID: keys.Escape(d.RequestID), Born: d.Born, Home: keys.Escape(d.Home), Fate: fates[d.Fate],
			Legs: slices.Concat(describeLegs(d.Applied, "applied"), describeLegs(d.Dropped, "dropped"), describeLegs(d.Unseen, "unseen")),
		})
	}
	for _, s := range result.Unreadable {
		r.Unreadable = append(r.Unreadable, fmt.Sprintf("range %d on %s: %s", s.Range, run.Addrs[s.Store], s.Reason))
	}
	return r
}

func describeLegs(legs []*seampb.Leg, state string) (shown []settledLegJSON) {
	for _, l := range legs {
		leg := settledLegJSON{Key: keys.Escape(l.Key), State: state}
		if l.IsSpan() {
			leg.End = new(keys.Escape(l.End))
		}
		for _, w := range l.Writes {
			text := describeWrite(w)
			if w.Kind == seampb.Step_PUT {
				text += " " + keys.Escape(w.Value)
			}
			leg.Writes = append(leg.Writes, text)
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
		fmt.Fprintf(w, "%s in doubt. With --json, the values are shown whole.\n", plural(len(r.Transactions), "transaction"))
		t = newTable(w, "TRANSACTION", "REQUEST ID", "BEGAN", "FATE", "KEY", "LEG", "WRITES")
		for _, a := range r.Transactions {
			for _, l := range a.Legs {
				if l.End != nil {
					l.Key += ".." + *l.End
				}
				t.row(a.ID, a.RequestID, utc(a.Born), a.Fate, l.Key, l.State, fmt.Sprintf("%.60s", strings.Join(l.Writes, " or ")))
			}
		}
		t.Flush()
		fmt.Fprintln(w, "Each is one attempt, and another may have applied, or may yet. Make a dropped write only if your records show that it is missing.")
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
