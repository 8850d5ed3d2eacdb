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
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
	"github.com/seamkv/seam/internal/testing/bystep"
	"github.com/seamkv/seam/internal/txn/steps"
)

// A payment adds 1 to "a" and to "b", which are in two ranges. Its request ID is in the first range, or in a third.
// Its first session may be ended, and a second then runs it again. Every step runs through package eval.
type payment struct {
	t      *testing.T
	engine *mvcc.Engine
	id     string
	homes  [2]int
}

var bounds = []keys.Span{{End: []byte("b")}, {Start: []byte("b"), End: []byte("c")}, {Start: []byte("c")}}

// An entry is a step of one of the two sessions.
type entry struct {
	name    string
	session int
	*seampb.Write
}

// logs has what each range has committed.
type logs [3][]entry

func (e entry) String() string { return fmt.Sprint(e.name, e.session+1) }

func has(log []entry, e entry) bool {
	return slices.ContainsFunc(log, func(o entry) bool { return o.name == e.name && o.session == e.session })
}

func must(t *testing.T, err error) {
	if err != nil {
		t.Helper()
		t.Fatal(err)
	}
}

func (p *payment) idRange() int { return int(p.id[0] - 'a') }

func (p *payment) keys(r int) (keys []string) {
	if r < 2 {
		keys = append(keys, string(rune('a'+r)))
	}
	if r == p.idRange() {
		keys = append(keys, p.id)
	}
	return keys
}

func (p *payment) session(i int) bystep.Session {
	s := bystep.New(string(rune('a'+p.homes[i])), uint64(1+i))
	s.Opened = int64(1e8 * (1 + i))
	return s
}

// apply takes a range from its first state, in which it has both sessions open if it is their home.
func (p *payment) apply(b *mvcc.Batch, r int, log []entry, each func(done int, _ *eval.State, _ *seampb.Response)) *eval.State {
	data := new(eval.State)
	take := func(w *seampb.Write, at int64) *seampb.Response {
		var out seampb.Response
		if w.Step.Unlocks() {
			must(p.t, eval.Unlock(b, data, eval.Proposal{}, w.Step))
		}
		_, err := eval.Write(b, data, bounds[r], eval.Proposal{At: at}, w, &out)
		must(p.t, err)
		return &out
	}
	for i, home := range p.homes {
		if s := p.session(i); home == r {
			take(s.AtHome(seampb.SessionStep_OPEN), s.Opened)
		}
	}
	each(0, data, nil)
	for i, e := range log {
		each(i+1, data, take(e.Write, int64(1e9*(1+e.session))))
	}
	return data
}

// answer returns a range's reply to a step, or nil if it has not logged that.
func (p *payment) answer(l logs, r int, name string, session int) (reply *seampb.StepReply) {
	p.apply(p.engine.NewBatch(), r, l[r], func(done int, _ *eval.State, out *seampb.Response) {
		if done > 0 && l[r][done-1].name == name && l[r][done-1].session == session {
			reply = out.Step
		}
	})
	return reply
}

// sent returns the steps that may have been sent to each range by now, whether or not it has logged them.
func (p *payment) sent(l logs) (all logs) {
	for i, home := range p.homes {
		s, at := p.session(i), seampb.CommitFrom(int64(1e9*(1+i)+5e8))
		send := func(r int, name string, w *seampb.Write) { all[r] = append(all[r], entry{name, i, w}) }
		committed := p.answer(l, home, "commit", i) != nil
		ended, granted, unlocked := p.answer(l, home, "end", i) != nil, true, committed
		var batch []steps.Part
		for r := range l {
			if p.keys(r) == nil {
				continue
			}
			lock := s.Lock(p.keys(r)...)
			lock.Step.Locks = nil
			for _, key := range p.keys(r) {
				flags := map[bool]steps.Flags{true: steps.WantsRecord}[key == p.id]
				lock.Step.Locks = steps.AppendLock(lock.Step.Locks, steps.Lock{Extent: bystep.Extent(key), Flags: flags})
			}
			send(r, "lock", lock)
			var own, bare []steps.Part
			for j, g := range slices.Collect(steps.Grants(p.answer(l, r, "lock", i).GetGrants())) {
				key, change := p.keys(r)[j], bystep.Put(at, "paid")
				if key == p.id {
					change = bystep.Record(at)
				}
				own, bare, granted = append(own, bystep.Part(key, g.Timestamp, change)), append(bare, bystep.Part(key, g.Timestamp)), granted && g.Record == nil && g.Timestamp < at
			}
			if batch, granted = append(batch, own...), granted && own != nil; committed {
				send(r, "unlock", s.Unlock(own...))
			} else if ended && own != nil {
				send(r, "unlock", s.Unlock(bare...))
			}
			unlocked = unlocked && p.answer(l, r, "unlock", i) != nil
		}
		if granted {
			send(home, "commit", s.Commit(1, batch...))
		}
		if unlocked {
			send(home, "forget", s.AtHome(seampb.SessionStep_FORGET))
		}
		if i == 0 && !committed {
			send(home, "end", s.AtHome(seampb.SessionStep_END))
		}
		if !ended {
			break
		}
	}
	return all
}

// states returns all that the ranges can have committed.
func (p *payment) states() []logs {
	all, seen := []logs{{}}, map[string]bool{}
	for i := 0; i < len(all); i++ {
		for r, sent := range p.sent(all[i]) {
			for _, e := range sent {
				next := all[i]
				next[r] = append(slices.Clip(next[r]), e)
				reply := p.answer(next, r, e.name, e.session)
				refused := reply.Status != seampb.StepReply_DONE || e.name == "lock" && bystep.Grant(&seampb.Response{Step: reply}).Status != steps.Granted
				if name := fmt.Sprint(next); !has(all[i][r], e) && !refused && !seen[name] {
					all, seen[name] = append(all, next), true
				}
			}
		}
	}
	return all
}

// A remains is what is left of one range.
type remains struct {
	support Support
	log     []entry
	applied int
	// lossy is set unless a majority has truly survived. With Support_UNRECORDED, a disk was restored.
	lossy bool
}

func (r remains) String() string {
	return fmt.Sprintf("%v (lossy: %v) has applied %d of %v", r.support, r.lossy, r.applied, r.log)
}

// remainsOf returns the ways in which a range can be left.
func remainsOf(log, sent []entry) []remains {
	all := []remains{{Support_SOUND, log, len(log), false}, {Support_SOUND, log, 0, false}, {Support_UNRECORDED, log, 0, false}}
	for _, support := range []Support{Support_MINORITY, Support_UNRECORDED} {
		for n := range len(log) + 1 {
			all = append(all, remains{support, log[:n], n, true})
			for _, e := range sent { // the next one, or a deposed leader's
				if !has(log[:n], e) && e.name == "commit" {
					all = append(all, remains{support, append(log[:n:n], e), n, true})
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
	left := w.left[s.Range]
	return w.apply(b, int(s.Range), left.log, func(done int, data *eval.State, _ *seampb.Response) {
		if done == left.applied {
			visit(uint64(done), nil, data)
		} else if done > left.applied {
			visit(uint64(done), &wire.Writes{Writes: []*seampb.Write{left.log[done-1].Write}}, data)
		}
	}), nil
}

func (w *wreck) Examine(requests []*Request) ([]*Response, error) {
	response, err := Disk{Engine: w.engine, Replay: w.replay}.Examine(context.Background(), requests[0])
	return []*Response{response}, err
}

// A retry is what the restored cluster would tell one, once the operator has cleared the doubtful spans.
type retry struct {
	finding steps.Finding
	// doubts is set for each key whose grant says that it may lack the write.
	doubts [2]bool
}

// salvage returns how often each key was paid.
func (w *wreck) salvage() (result *Result, paid [2]int64, again retry) {
	result = &Result{}
	for r, left := range w.left {
		result.Sources = append(result.Sources, &Source{
			Start: bounds[r].Start, End: bounds[r].End, Support: left.support, Range: uint64(r), Through: uint64(len(left.log)), Committed: uint64(left.applied),
		})
	}
	requests := assign(result.Sources, []*Survivor{{}})
	must(w.t, result.settle(requests, w))
	var grants [2]steps.Grant
	var first seampb.Outcome
	for r, part := range requests[0].Parts {
		b := w.engine.NewBatch()
		data, _ := w.replay(b, part.Source, func(uint64, *wire.Writes, *eval.State) {})
		if must(w.t, part.endLocks(b, data)); data.Locks.Locked() {
			w.t.Fatalf("a lock is left of %v", w.left[r])
		}
		for _, key := range w.keys(r) {
			var out seampb.Response
			_, err := eval.Write(b, data, bounds[r], eval.Proposal{}, bystep.New("c", 9).Lock(key), &out)
			g := bystep.Grant(&out)
			if must(w.t, err); key != w.id {
				paid[r], grants[r] = g.Version, g
				continue
			}
			_, answer, _ := steps.OpenRecord(g.Record)
			again.finding = steps.Request{}.Find(g.Record, out.Step.Memory)
			must(w.t, first.UnmarshalVT(answer))
		}
	}
	for r, g := range grants {
		again.doubts[r] = g.MayHaveLost(first.Timestamp, new(seampb.RequestMemory))
	}
	return result, paid, again
}

// acknowledged reports whether the caller may have been told that the payment was made.
func (p *payment) acknowledged(l logs) bool {
	for i, home := range p.homes {
		done := func(r int) bool { return has(l[r], entry{name: "unlock", session: i}) }
		if has(l[home], entry{name: "commit", session: i}) && done(0) && done(1) && done(p.idRange()) {
			return true
		}
	}
	return false
}

// judge returns the promise that the salvage breaks, if any.
func (w *wreck) judge(acknowledged bool) string {
	result, paid, again := w.salvage()
	reported, atID := len(result.Doubts) > 0, w.left[w.idRange()]
	lossless := !slices.ContainsFunc(w.left[:], func(r remains) bool { return r.lossy })
	restored := slices.ContainsFunc(w.left[:], func(r remains) bool { return r.lossy && r.support == Support_UNRECORDED })
	told := again.finding == steps.Recorded && !again.doubts[0] && !again.doubts[1]
	for r, times := range paid {
		switch kept := w.left[r].support == Support_SOUND || !w.left[r].lossy && !restored; {
		case times > 1:
			return "it pays twice"
		case times == 0 && kept && acknowledged:
			return "it loses an acknowledged write"
		case times > 0 && again.finding == steps.Unseen && (atID.support == Support_SOUND || !atID.lossy && !restored): // or its doubt must not be cleared
			return "a retry would pay twice"
		case times == 0 && kept && told:
			return "a retry would be told of a write that is missing"
		}
	}
	switch {
	case paid[0] != paid[1] && (lossless || !w.left[0].lossy && !w.left[1].lossy && !reported && !restored):
		return "it leaves half of the payment"
	case lossless && acknowledged && !told:
		return "it forgets an acknowledged outcome"
	case reported && !slices.ContainsFunc(result.Sources, (*Source).Doubtful):
		return "it doubts a session among sound spans"
	}
	return ""
}

var lossyRanges = flag.Uint64("lossy-ranges", 1, "how many ranges may lose entries at once")

// In every state of a payment, the ranges are left in every way.
func TestEveryStateOfAPaymentIsSettledSafely(t *testing.T) {
	for _, p := range []*payment{{id: "c", homes: [2]int{0, 1}}, {id: "a/id"}, {id: "a/id", homes: [2]int{0, 1}}, {id: "a/id", homes: [2]int{2, 2}}} {
		t.Run(fmt.Sprint(p.id, p.homes), func(t *testing.T) {
			t.Parallel()
			engine, err := mvcc.Open(vfs.NewMem(), "db", mvcc.Options{})
			must(t, err)
			defer engine.Close()
			p.t, p.engine = t, engine
			states, wrecks := p.states(), 0
			for session, home := range p.homes {
				if !slices.ContainsFunc(states, func(l logs) bool { return p.acknowledged(l) && has(l[home], entry{name: "commit", session: session}) }) {
					t.Fatalf("session %d never pays", session+1)
				}
			}
			for _, l := range states {
				sent, acknowledged := p.sent(l), p.acknowledged(l)
				for _, a := range remainsOf(l[0], sent[0]) {
					for _, b := range remainsOf(l[1], sent[1]) {
						for _, c := range remainsOf(l[2], sent[2]) {
							if bit(a.lossy)+bit(b.lossy)+bit(c.lossy) > *lossyRanges || len(sent[2]) == 0 && c.support != Support_SOUND {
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

// All three ranges have granted their locks, and the home has logged the Commit without knowing it to be committed.
func TestCommitThatIsOnlyInADoubtfulTail(t *testing.T) {
	engine, err := mvcc.Open(vfs.NewMem(), "db", mvcc.Options{})
	must(t, err)
	defer engine.Close()
	p := &payment{t: t, engine: engine, id: "c", homes: [2]int{0, 1}}
	states := p.states()
	l := states[slices.IndexFunc(states, func(l logs) bool { return fmt.Sprint(l) == "[[lock1 commit1] [lock1] [lock1]]" })]
	sound := func(r int) remains { return remains{Support_SOUND, l[r], 1, false} }

	minority := wreck{payment: p, left: [3]remains{{Support_MINORITY, l[0], 1, true}, sound(1), sound(2)}}
	if _, paid, again := minority.salvage(); paid != [2]int64{} || again.finding != steps.Forgotten {
		t.Errorf("a minority's tail pays %v, and a retry finds %v; want no payment, and an unknown outcome", paid, again.finding)
	}
	lockLost := wreck{payment: p, left: [3]remains{{Support_UNRECORDED, l[0], 1, false}, {Support_UNRECORDED, nil, 0, true}, sound(2)}}
	if result, paid, again := lockLost.salvage(); paid != [2]int64{1, 0} || !again.doubts[1] || len(result.Doubts) != 1 || result.Doubts[0].Fate != Partial {
		t.Errorf("a presumed batch pays %v, a retry doubts %v, and the report has %v; want its lost half to be told of", paid, again.doubts, result.Doubts)
	}
}
