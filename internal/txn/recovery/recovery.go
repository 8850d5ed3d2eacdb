// Package recovery finishes sessions in place of their coordinators. Anyone may, at any time, and need not
// know whether the coordinator is dead: nobody but the home decides anything (R30). It has no clock or
// threads, and if a step fails it stops, since the leader that asked will ask again.
//
// It runs in the process of a store, which no restore leaves running, so its steps name no incarnation.
package recovery

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/txn/steps"
)

// stepBytes is the size at which a step takes no more of a batch's parts. Its range may have few of them.
const stepBytes = 64 << 10

// Cluster is a recoverer's world. Each method calls then once, from anywhere.
type Cluster interface {
	// Send routes a step and retries it, until it has an answer or an error that is final.
	Send(w *seampb.Write, then func(*seampb.Response, error))
	// Remind tells then whether the session's coordinator has answered DONE in time.
	Remind(r *seampb.Reminder, timeout time.Duration, then func(keep bool))
}

// Recoverer is safe for concurrent use.
type Recoverer struct {
	cluster Cluster
	mu      sync.Mutex
	// underWay has the jobs in flight, which a leader goes on asking for while a range is away.
	underWay map[job]bool
}

type job struct {
	nonce         uint64
	opened, grant int64
	// key is that of the first lock.
	key       string
	finishing bool
}

// New returns a recoverer.
func New(c Cluster) *Recoverer { return &Recoverer{cluster: c, underWay: map[job]bool{}} }

// begin returns what ends a job, or nil if that is under way already.
func (r *Recoverer) begin(j job) (done func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.underWay[j] {
		return nil
	}
	r.underWay[j] = true
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		delete(r.underWay, j)
	}
}

// End ends a reminder's session and finishes its locks, unless the coordinator answers in time that it will see to them.
// It then sets kept, unless that is nil.
func (r *Recoverer) End(reminder *seampb.Reminder, patience time.Duration, kept *atomic.Bool) {
	s, bare := reminder.Session, reminder.Parts
	j := job{nonce: s.Nonce, opened: s.Opened}
	for p := range steps.Parts(bare) {
		j.grant, j.key = p.Grant, string(p.Key)
		break
	}
	switch done := r.begin(j); {
	case done == nil:
	case s.Coordinator == 0:
		r.end(s, bare, done)
	default:
		r.cluster.Remind(reminder, patience, func(keep bool) {
			if !keep {
				r.end(s, bare, done)
			} else if done(); kept != nil {
				kept.Store(true)
			}
		})
	}
}

func (r *Recoverer) end(s *seampb.Session, bare []byte, done func()) {
	r.cluster.Send(atHome(seampb.SessionStep_END, s, bare), func(resp *seampb.Response, err error) {
		if err != nil {
			done()
			return
		}
		parts := resp.Step.GetParts() // they are one record's, and go in one step
		r.unlock(s, resp.Step.GetDecision(), pending(nil, parts), len(parts), func(bool) { done() })
	})
}

// Finish unlocks all the batches of a session that has ended, and then has its home forget it.
func (r *Recoverer) Finish(s *seampb.Session, batches []*seampb.SessionStep) {
	done := r.begin(job{nonce: s.Nonce, opened: s.Opened, finishing: true})
	if done == nil {
		return
	}
	var parts []owed
	var decision []byte // a legacy session has one batch
	for _, b := range batches {
		parts, decision = pending(parts, b.Parts), b.Decision
	}
	r.unlock(s, decision, parts, stepBytes, func(ok bool) {
		if ok {
			r.cluster.Send(atHome(seampb.SessionStep_FORGET, s, nil), func(*seampb.Response, error) { done() })
		} else {
			done()
		}
	})
}

func atHome(kind seampb.SessionStep_Kind, s *seampb.Session, parts []byte) *seampb.Write {
	return &seampb.Write{Key: s.Home, Step: &seampb.SessionStep{Kind: kind, Session: s, Parts: parts}}
}

// An owed part has yet to reach the ranges of its keys from one on.
type owed struct {
	steps.Part
	from []byte
}

func byFrom(a, b owed) int { return bytes.Compare(a.from, b.from) }

// pending adds a list's parts to some others, and puts them in order.
func pending(parts []owed, list []byte) []owed {
	for p := range steps.Parts(list) {
		parts = append(parts, owed{p, p.Key})
	}
	slices.SortFunc(parts, byFrom)
	return parts
}

// unlock goes from range to range in steps of some size, and tells then whether every one has answered.
func (r *Recoverer) unlock(s *seampb.Session, decision []byte, parts []owed, size int, then func(ok bool)) {
	if len(parts) == 0 {
		then(true)
		return
	}
	step, sent := &seampb.SessionStep{Session: s, Decision: decision}, 0
	for ; sent < len(parts) && len(step.Parts) < size; sent++ {
		step.Parts = steps.AppendPart(step.Parts, parts[sent].Part)
	}
	r.cluster.Send(&seampb.Write{Key: parts[0].from, Step: step}, func(resp *seampb.Response, err error) {
		if err != nil || resp.Step.GetStatus() != seampb.StepReply_DONE {
			then(false)
			return
		}
		end, left, cut := bytes.Clone(resp.Step.GetEnd()), sent, false
		for i := sent - 1; i >= 0 && len(end) > 0; i-- {
			if p := parts[i]; !p.Before(end) {
				if bytes.Compare(p.from, end) < 0 {
					p.from, cut = end, true
				}
				left--
				parts[left] = p
			}
		}
		if parts = parts[left:]; cut {
			slices.SortFunc(parts, byFrom)
		}
		r.unlock(s, decision, parts, size, then)
	})
}
