package legacy

import (
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/eval"
	"github.com/seamkv/seam/internal/kv/legacy/internal/oldeval"
	"github.com/seamkv/seam/internal/kv/legacy/internal/oldholds"
	"github.com/seamkv/seam/internal/kv/legacy/internal/oldpb"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
	"github.com/seamkv/seam/internal/txn/locks"
	"github.com/seamkv/seam/internal/txn/steps"
)

// An attempt of format 13 becomes a legacy session that has ended. Each of its holds becomes a lock, and its
// decision a batch, which carry their old selves. Leaders finish it like any other session, but its
// Unlock is a Resolve by the frozen code. A converted home decides nothing more, so an attempt that has no batch has aborted.

// Sessions returns a table with its opaque records converted.
func Sessions(table *locks.Table, at time.Duration) (*locks.Table, error) {
	if !slices.ContainsFunc(table.Records(), (*locks.Record).Opaque) {
		return table, nil
	}
	old, _, err := oldholds.Decode(table.Encode(nil))
	records := locksOf(old, at)
	for _, d := range old.Decisions() {
		var parts []byte
		for _, l := range d.Held {
			if e := extentOf(l); e.Valid() { // any client could send a Commit then
				parts = steps.AppendPart(parts, steps.Part{Extent: e, Grant: 1, Through: d.Outcome.Timestamp})
			}
		}
		records = append(records, locks.New(locks.Batch, sessionOf(d.Home, d.Born, d.Nonce), d.Outcome.Timestamp, parts, wire.Encode(d.Outcome), at))
	}
	return locks.NewTable(records...), undecodable(err)
}

func sessionOf(home []byte, born int64, nonce uint64) locks.Session {
	return locks.AppendSession(nil, &seampb.Session{Home: home, Opened: born, Nonce: nonce, Legacy: true})
}

func extentOf(l *oldpb.Leg) steps.Extent { return steps.Extent{Key: l.Key, End: l.End} }

// locksOf returns records that may overlap, since holds could.
func locksOf(old *oldholds.Table, at time.Duration) (records []*locks.Record) {
	for h := range old.Holds().All() {
		l, grant := steps.Lock{Extent: extentOf(h.Leg)}, h.Timestamp
		if h.Leg.Name != nil {
			l.Flags = steps.WantsRecord
		}
		if !h.Undecided() { // its version is still to be written at that time
			grant--
		}
		records = append(records, locks.New(locks.Held, sessionOf(h.Home, h.Born, h.Nonce), grant, steps.AppendLock(nil, l), wire.Encode(h.Hold), at))
	}
	return records
}

// Unlock is eval.Unlock for any session. For a legacy one it resolves all the attempt's holds in the range.
func Unlock(b *mvcc.Batch, data *eval.State, proposed eval.Proposal, step *seampb.SessionStep) error {
	if !step.Session.Legacy {
		return eval.Unlock(b, data, proposed, step)
	}
	old := withNumbers(data)
	old.Holds = new(oldholds.Table)
	met, latest, at := sharing(data.Locks, locks.AppendSession(nil, step.Session)), proposed.Latest, proposed.Applied
	for r := range data.Locks.Each(locks.Held) {
		if !met[r] {
			continue
		}
		h := new(oldpb.Hold)
		if err := h.UnmarshalVT(r.Legacy); err != nil {
			return undecodable(err)
		}
		l, _ := steps.FirstLock(r.List)
		h.Leg.Key, h.Leg.End, h.Leg.Trace, at = l.Key, l.End, 0, min(at, r.At) // a split may have cut it
		old.Holds.Add(oldholds.Hold{Hold: h})
		if name := h.Leg.Name; name != nil && h.Nonce == step.Session.Nonce { // its record goes where its ID alone finds it
			latest, name.Date = max(latest, name.Date+1), 0
		}
	}
	resolve := &oldpb.TxnCommand{Kind: oldpb.TxnCommand_RESOLVE}
	if decided := new(oldpb.Outcome); len(step.Decision) > 0 && decided.UnmarshalVT(step.Decision) == nil && decided.Timestamp <= steps.Latest(step.Parts) {
		resolve.Outcome = decided
	}
	_, err := oldeval.Write(b, old, keys.Span{}, oldeval.Proposal{Latest: latest}, &oldpb.Write{Nonce: step.Session.Nonce, Born: step.Session.Opened, Txn: resolve}, nil)
	takeNumbers(data, old)
	data.Locks = data.Locks.Without(func(r *locks.Record) bool { return met[r] }).With(locksOf(old.Holds, at)...)
	return err
}

// sharing returns a session's locks, and those that meet them. Adds to one key settle together.
func sharing(table *locks.Table, session locks.Session) map[*locks.Record]bool {
	met := map[*locks.Record]bool{}
	for own := range table.Each(locks.Held) {
		if !own.Of(session) {
			continue
		}
		l, _ := steps.FirstLock(own.List)
		for r := range table.Each(locks.Held) {
			if _, meets := r.First(l.Extent); meets {
				met[r] = true
			}
		}
	}
	return met
}

// opaque returns a table of old holds and decisions, as a marked range has them.
func opaque(old *oldholds.Table) (*locks.Table, error) {
	table, _, err := locks.Decode(old.Encode(nil), 0)
	return table, undecodable(err)
}
