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
	"github.com/seamkv/seam/internal/ops/admin"
	"github.com/seamkv/seam/internal/ops/inquiry"
)

// recoveryJSON is all that a recovery can lose.
type recoveryJSON struct {
	Lost []string `json:"lost"`
	// Spans are those that are rebuilt, and then the held keys of other ranges. No two overlap.
	Spans        []lossJSON  `json:"spans"`
	Transactions []doubtJSON `json:"transactions"`
	Done         bool        `json:"done"`
}

type lossJSON struct {
	Start string `json:"start"`
	End   string `json:"end"`
	// Rebuilt is false for keys whose range keeps its majority.
	Rebuilt bool `json:"rebuilt"`
	// From is the survivor's node, and empty if there is none.
	From string `json:"from"`
	// No write up to Until is lost.
	Until     int64  `json:"until,string"`
	LiveBytes int64  `json:"live_bytes"`
	Warning   string `json:"warning,omitempty"`
}

// doubtJSON is a transaction that may not stay whole.
type doubtJSON struct {
	ID   string `json:"id"`
	Born int64  `json:"born,string"`
	// Committed is 0 if no replica that is left knows whether it has.
	Committed int64     `json:"committed,string"`
	Home      string    `json:"home"`
	Legs      []legJSON `json:"legs"`
}

type legJSON struct {
	Key string `json:"key"`
	// End is nil unless it is of a span.
	End *string `json:"end,omitempty"`
	// Writes are those of each branch, if they are known. A put has its value.
	Writes []string `json:"writes,omitempty"`
}

func describeRecovery(plan *inquiry.Recovery, status *seampb.StatusResponse, lost []uint64) (r recoveryJSON) {
	for _, store := range lost {
		r.Lost = append(r.Lost, admin.Addr(status, store))
	}
	r.Spans, r.Transactions = []lossJSON{}, []doubtJSON{}
	for _, loss := range plan.Losses {
		span := lossJSON{Start: keys.Escape(loss.Start), End: keys.Escape(loss.End), Rebuilt: true, Until: loss.Until(), LiveBytes: loss.Survivor.GetLiveBytes()}
		switch {
		case loss.Survivor == nil:
			span.Warning = "ALL ITS DATA IS LOST"
		case loss.Remnant != "":
			span.Warning = "only a copy of an old replica is left: " + loss.Remnant
		case loss.Survivor.Diverged:
			span.Warning = "this replica's data was found to be wrong"
		case loss.Survivor.Disputed:
			span.Warning = "this replica's data differed from the others'"
		case loss.Stale:
			span.Warning = "this replica is known to be behind"
		}
		if loss.Survivor != nil {
			span.From = admin.Addr(status, loss.Store)
		}
		r.Spans = append(r.Spans, span)
	}
	for _, stake := range plan.Stakes {
		r.Spans = append(r.Spans, lossJSON{
			Start: keys.Escape(stake.Start), End: keys.Escape(stake.End), Until: stake.Until,
			Warning: "not rebuilt, but held by a transaction whose home is",
		})
	}
	for _, d := range plan.Doubts {
		r.Transactions = append(r.Transactions, describeDoubt(d))
	}
	return r
}

func describeDoubt(d *inquiry.Doubt) doubtJSON {
	shown := doubtJSON{ID: fmt.Sprintf("%016x", d.Nonce), Born: d.Born, Committed: d.Committed, Home: keys.Escape(d.Home)}
	for _, l := range d.Legs {
		leg := legJSON{Key: keys.Escape(l.Key)}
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
		shown.Legs = append(shown.Legs, leg)
	}
	return shown
}

func (r recoveryJSON) write(w io.Writer) {
	fmt.Fprintf(w, "These are declared gone for good: %s.\n", strings.Join(r.Lost, ", "))
	if len(r.Spans) == 0 {
		fmt.Fprintln(w, "Every range keeps a majority, so none is rebuilt.")
		return
	}
	t := newTable(w, "START", "END", "REBUILT FROM", "WRITES MAY BE LOST AFTER", "WARNING")
	for _, span := range r.Spans {
		t.row(span.Start, span.End, span.From, timeOrNothing(span.Until), span.Warning)
	}
	t.Flush()
	if len(r.Transactions) > 0 {
		fmt.Fprintf(w, "%s may be left half applied. With --json, the values are shown whole.\n", plural(len(r.Transactions), "transaction"))
		t = newTable(w, "TRANSACTION", "BEGAN", "COMMITTED", "HOME", "KEY", "WRITES")
		for _, d := range r.Transactions {
			for _, l := range d.Legs {
				if l.End != nil {
					l.Key += ".." + *l.End
				}
				t.row(d.ID, timeOrNothing(d.Born), cmp.Or(timeOrNothing(d.Committed), "unknown"), d.Home, l.Key, fmt.Sprintf("%.60s", strings.Join(l.Writes, " or ")))
			}
		}
		t.Flush()
	}
	rebuilt := slices.DeleteFunc(slices.Clone(r.Spans), func(s lossJSON) bool { return !s.Rebuilt })
	fmt.Fprintf(w, "That is %s to rebuild. Any transaction that touched one after its time may be left half applied, in any\n", plural(len(rebuilt), "span"))
	fmt.Fprintln(w, "range, whether it is listed or not, and its repeat may get an unknown outcome. Writes that were never")
	fmt.Fprintln(w, "acknowledged may appear, and reads of those spans at earlier timestamps will be refused.")
}

func timeOrNothing(timestamp int64) string {
	if timestamp == 0 {
		return ""
	}
	return time.Unix(0, timestamp).UTC().Format("2006-01-02T15:04:05.000Z")
}
