//go:build !race

package salvage

import (
	"context"
	"flag"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/eval"
	"github.com/seamkv/seam/internal/kv/raftgroup"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// A payment adds 1 to "a" and to "b", which are in two ranges. Its request ID is in the first range, or in a third.
// The first attempt has its home at "a", and may be barred. A second then follows. Every step runs through package eval.
type payment struct {
	t      *testing.T
	engine *mvcc.Engine
	id     string
	homes  [2]int
}

var bounds = []keys.Span{{End: []byte("b")}, {Start: []byte("b"), End: []byte("c")}, {Start: []byte("c")}}

// logs has what each range has committed.
type logs [3][]*seampb.Write

func must(t *testing.T, err error) {
	if err != nil {
		t.Helper()
		t.Fatal(err)
	}
}

func (p *payment) idRange() int { return int(p.id[0] - 'a') }

func (p *payment) legs(r int) (legs []*seampb.Leg) {
	if r < 2 {
		legs = append(legs, &seampb.Leg{Key: []byte{byte('a' + r)}, Writes: []*seampb.LegWrite{{Kind: seampb.Step_ADD, Delta: 1}}})
	}
	if r == p.idRange() {
		legs = append(legs, &seampb.Leg{Key: []byte(p.id), Name: &seampb.Name{Fingerprint: 1}})
	}
	return legs
}

// answer returns a range's reply to a step, or nil if it has not logged that.
func (p *payment) answer(l logs, r, attempt int, kind seampb.TxnCommand_Kind) *seampb.TxnReply {
	b, data := p.engine.NewBatch(), new(eval.State)
	for _, w := range l[r] {
		var out seampb.Response
		_, err := eval.Write(b, data, bounds[r], eval.Proposal{}, w, &out)
		if must(p.t, err); w.Nonce == uint64(1+attempt) && w.Txn.Kind == kind {
			return out.Txn
		}
	}
	return nil
}

// sent returns the steps that may have been sent to each range by now, whether or not it has logged them.
func (p *payment) sent(l logs) (steps logs) {
	for attempt, home := range p.homes {
		send := func(r int, c *seampb.TxnCommand) {
			steps[r] = append(steps[r], &seampb.Write{Key: p.legs(r)[0].Key, Nonce: uint64(1 + attempt), Born: 1, Txn: c})
		}
		commit := &seampb.TxnCommand{Kind: seampb.TxnCommand_COMMIT, Legs: p.legs(home), Outcome: &seampb.Outcome{}}
		decision := p.answer(l, home, attempt, seampb.TxnCommand_COMMIT).GetOutcome()
		barred, voted, resolved := p.answer(l, home, attempt, seampb.TxnCommand_INQUIRE) != nil, true, decision != nil
		for r := range l {
			if r == home || p.legs(r) == nil {
				continue
			}
			send(r, &seampb.TxnCommand{Legs: p.legs(r), Home: p.legs(home)[0].Key})
			vote := p.answer(l, r, attempt, seampb.TxnCommand_PREPARE).GetOutcome()
			voted, commit.Outcome.Timestamp = voted && vote != nil, max(commit.Outcome.Timestamp, vote.GetTimestamp())
			for _, leg := range p.legs(r) {
				if commit.Held = append(commit.Held, &seampb.Leg{Key: leg.Key}); isID(leg) {
					commit.HeldId = uint32(len(commit.Held))
				}
			}
			if vote != nil && (barred || decision != nil) {
				send(r, &seampb.TxnCommand{Kind: seampb.TxnCommand_RESOLVE, Outcome: decision})
			}
			resolved = resolved && p.answer(l, r, attempt, seampb.TxnCommand_RESOLVE) != nil
		}
		if voted {
			send(home, commit)
		}
		if resolved {
			send(home, &seampb.TxnCommand{Kind: seampb.TxnCommand_CLOSE, Closed: []*seampb.Attempt{{Nonce: uint64(1 + attempt), Born: 1}}})
		}
		if attempt == 0 && decision == nil {
			send(home, &seampb.TxnCommand{Kind: seampb.TxnCommand_INQUIRE})
		}
		if !barred {
			if attempt == 0 && p.homes[1] != home && p.idRange() != home { // a repeat through another node waits only at the request ID
				steps[home] = append(steps[home], &seampb.Write{Key: p.legs(home)[0].Key, Nonce: 2, Born: 1, Txn: &seampb.TxnCommand{Legs: p.legs(home), Home: p.legs(p.homes[1])[0].Key}})
			}
			break
		}
	}
	return steps
}

func has(log []*seampb.Write, step *seampb.Write) bool {
	return slices.ContainsFunc(log, func(w *seampb.Write) bool { return w.Nonce == step.Nonce && w.Txn.Kind == step.Txn.Kind })
}

func describe(log []*seampb.Write) (text string) {
	for _, w := range log {
		text += fmt.Sprint(w.Txn.Kind, w.Nonce, ", ")
	}
	return "[" + text + "]"
}

func (l logs) String() string { return describe(l[0]) + describe(l[1]) + describe(l[2]) }

// states returns all that the ranges can have committed.
func (p *payment) states() []logs {
	all, seen := []logs{{}}, map[string]bool{}
	for i := 0; i < len(all); i++ {
		for r, steps := range p.sent(all[i]) {
			for _, step := range steps {
				next := all[i]
				next[r] = append(slices.Clip(next[r]), step)
				reply := p.answer(next, r, int(step.Nonce-1), step.Txn.Kind)
				idle := reply == nil || step.Txn.Kind == seampb.TxnCommand_COMMIT && reply.Outcome == nil
				if !has(all[i][r], step) && !idle && !seen[next.String()] {
					all, seen[next.String()] = append(all, next), true
				}
			}
		}
	}
	return all
}

// A remains is what is left of one range.
type remains struct {
	support Support
	log     []*seampb.Write
	applied int
	// lossy is set unless a majority has truly survived. With Support_UNRECORDED, a disk was restored.
	lossy bool
}

func (r remains) String() string {
	return fmt.Sprintf("%v (lossy: %v) has applied %d of %s", r.support, r.lossy, r.applied, describe(r.log))
}

// remainsOf returns the ways in which a range can be left.
func remainsOf(log, sent []*seampb.Write) []remains {
	all := []remains{{Support_SOUND, log, len(log), false}, {Support_SOUND, log, 0, false}, {Support_UNRECORDED, log, 0, false}}
	for _, support := range []Support{Support_MINORITY, Support_UNRECORDED} {
		for n := range len(log) + 1 {
			all = append(all, remains{support, log[:n], n, true})
			for _, step := range sent { // the next one, or a deposed leader's
				if !has(log[:n], step) && step.Txn.Kind == seampb.TxnCommand_COMMIT {
					all = append(all, remains{support, append(log[:n:n], step), n, true})
					// It may have been sent the other attempt's steps too.
					others := slices.DeleteFunc(slices.Clone(log[n:]), func(w *seampb.Write) bool { return w.Nonce <= step.Nonce })
					if len(others) > 0 && support == Support_MINORITY {
						all = append(all, remains{support, slices.Concat(log[:n], []*seampb.Write{step}, others), n, true})
					}
				}
			}
		}
	}
	return all
}

// A wreck is an ended cluster.
type wreck struct {
	*payment
	left [3]remains
	Stores
}

func (w *wreck) replay(b *mvcc.Batch, s *Source, visit Visitor) (*eval.State, error) {
	r, data := w.left[s.Range], new(eval.State)
	for i, step := range r.log {
		if i == r.applied {
			visit(uint64(i), nil, data)
		}
		if s.Omits(raftgroup.Entry{Position: rangestate.Position{Index: uint64(i + 1)}}) {
			continue
		}
		if _, err := eval.Write(b, data, s.Span(), eval.Proposal{}, step, nil); err != nil {
			return nil, err
		} else if i >= r.applied {
			visit(uint64(i+1), &wire.Writes{Writes: r.log[i : i+1]}, data)
		}
	}
	if r.applied == len(r.log) {
		visit(uint64(r.applied), nil, data)
	}
	return data, nil
}

func (w *wreck) Examine(requests []*Request) ([]*Response, error) {
	response, err := Disk{Engine: w.engine, Replay: w.replay}.Examine(context.Background(), requests[0])
	return []*Response{response}, err
}

// salvage returns how often each key was paid, and the record of the request ID, if it has one.
func (w *wreck) salvage() (result *Result, paid [2]int64, record *mvcc.Record) {
	result = &Result{}
	for r, left := range w.left {
		result.Sources = append(result.Sources, &Source{
			Start: bounds[r].Start, End: bounds[r].End, Support: left.support, Range: uint64(r), Through: uint64(len(left.log)), Committed: uint64(left.applied),
		})
	}
	requests := assign(result.Sources, []*Survivor{{}})
	must(w.t, result.settle(requests, w))
	for r, part := range requests[0].Parts {
		b := w.engine.NewBatch()
		data, err := w.replay(b, part.Source, func(uint64, *wire.Writes, *eval.State) {})
		must(w.t, err)
		if must(w.t, part.endHolds(b, data)); data.Holds.Holds().Len() > 0 {
			w.t.Fatalf("a hold is left of %v", w.left[r])
		}
		if r < len(paid) {
			v, err := b.Present(w.legs(r)[0].Key, data.Tombstones)
			must(w.t, err)
			paid[r] = v.Count
		}
		stored, found, err := b.Record([]byte(w.id), eval.TransactionRecordID, 0)
		if must(w.t, err); found {
			record = &mvcc.Record{ID: eval.TransactionRecordID, Data: stored}
		}
	}
	return result, paid, record
}

// acknowledged reports whether the caller may have been told that the payment was made.
func (p *payment) acknowledged(l logs) bool {
	for attempt, home := range p.homes {
		if p.answer(l, home, attempt, seampb.TxnCommand_COMMIT) != nil && p.answer(l, 1-home, attempt, seampb.TxnCommand_RESOLVE) != nil {
			return true
		}
	}
	return false
}

// judge returns the promise that the salvage breaks, if any.
func (w *wreck) judge(acknowledged bool) string {
	result, paid, record := w.salvage()
	reported, atID := len(result.Doubts) > 0, w.left[w.idRange()]
	lossless := !slices.ContainsFunc(w.left[:], func(r remains) bool { return r.lossy })
	restored := slices.ContainsFunc(w.left[:], func(r remains) bool { return r.lossy && r.support == Support_UNRECORDED })
	for r, times := range paid {
		switch kept := w.left[r].support == Support_SOUND || !w.left[r].lossy && !restored; {
		case times > 1 && !(restored && atID.lossy && presumes(result, w.legs(r)[0])):
			return "it pays twice"
		case times == 0 && kept && acknowledged:
			return "it loses an acknowledged write"
		case times > 0 && record == nil && (atID.support == Support_SOUND || !atID.lossy && !restored): // or its doubt must not be cleared
			return "a retry would pay twice"
		case times == 0 && kept && record != nil && eval.OutcomeIn(*record) != nil && !(restored && reported):
			return "a retry would be told of a write that is missing"
		}
	}
	switch {
	case paid[0] != paid[1] && (lossless || !w.left[0].lossy && !w.left[1].lossy && !reported && !restored):
		return "it leaves half of the payment"
	case lossless && acknowledged && eval.OutcomeIn(*record) == nil:
		return "it forgets an acknowledged outcome"
	case reported && !slices.ContainsFunc(result.Sources, (*Source).Doubtful):
		return "it doubts an attempt among sound spans"
	}
	return ""
}

// presumes reports whether a salvage lists a leg as applied on the word of a disk that may have been restored.
func presumes(r *Result, l *seampb.Leg) bool {
	return slices.ContainsFunc(r.Doubts, func(d *Doubt) bool { return d.Fate != Undecided && slices.ContainsFunc(d.Applied, l.Meets) })
}

var lossyRanges = flag.Uint64("lossy-ranges", 1, "how many ranges may lose entries at once; 2 takes a minute")

// In every state of a payment, the ranges are left in every way.
func TestEveryStateOfAPaymentIsSettledSafely(t *testing.T) {
	for _, p := range []*payment{{id: "c"}, {id: "c", homes: [2]int{0, 1}}, {id: "a/id"}, {id: "a/id", homes: [2]int{0, 1}}} {
		t.Run(fmt.Sprint(p.id, p.homes), func(t *testing.T) {
			t.Parallel()
			engine, err := mvcc.Open(vfs.NewMem(), "db", mvcc.Options{})
			must(t, err)
			defer engine.Close()
			p.t, p.engine = t, engine
			states, wrecks := p.states(), 0
			for _, l := range states {
				sent, acknowledged := p.sent(l), p.acknowledged(l)
				for _, a := range remainsOf(l[0], sent[0]) {
					for _, b := range remainsOf(l[1], sent[1]) {
						for _, c := range remainsOf(l[2], sent[2]) {
							// A deposed leader that holds a leg of the second attempt is always tried beside a lost request ID.
							deposed := p.homes[1] != 0 && a.support == Support_MINORITY && a.applied < len(a.log) && b.support == Support_SOUND
							if bit(a.lossy)+bit(b.lossy)+bit(c.lossy) > *lossyRanges && !deposed || p.legs(2) == nil && c.support != Support_SOUND {
								continue
							}
							wrecks++
							if broken := (&wreck{payment: p, left: [3]remains{a, b, c}}).judge(acknowledged); broken != "" {
								t.Fatalf("%s, after %v, from\n%v\n%v\n%v", broken, l, a, b, c)
							}
						}
					}
				}
			}
			t.Logf("%d salvages of %d states", wrecks, len(states))
		})
	}
}
