package store

import (
	"math/rand/v2"
	"time"

	"github.com/seamkv/seam/internal/kv/raftgroup"
	"github.com/seamkv/seam/internal/kv/readindex"
	"github.com/seamkv/seam/internal/kv/replica"
	"github.com/seamkv/seam/internal/kv/replica/admission"
	"github.com/seamkv/seam/internal/kv/replica/apply"
	"github.com/seamkv/seam/internal/kv/storeenv"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/raftlog"
)

// A worker is its replicas' replica.Host. The methods that are more than a line
// or two are with the mechanism that they belong to.

func (w *worker) Now() time.Duration { return w.now }
func (w *worker) Rand() *rand.Rand   { return w.random }

func (w *worker) Schedule(r *replica.Replica) {
	if !r.Queued {
		r.Queued = true
		w.scheduled = append(w.scheduled, r)
	}
}

func (w *worker) SetTimer(a *storeenv.Alarm, at time.Duration) { w.timers.add(timer{at, a}) }

func (w *worker) Post(fn func()) {
	w.scheduler.deposit(func(in *inbox) { in.posts = append(in.posts, fn) })
}

func (w *worker) AwaitLog()                   { w.scheduler.awaitsLog = true }
func (w *worker) AfterLog(fn func())          { w.logWrite.callbacks = append(w.logWrite.callbacks, fn) }
func (w *worker) Logged(a raftgroup.Appended) { w.logWrite.appended = append(w.logWrite.appended, a) }
func (w *worker) Scratch() *apply.Scratch     { return &w.scratch }
func (w *worker) LogBatch() *raftlog.Batch    { return w.logBatch }

func (w *worker) Draft() *wire.Message {
	entries := w.draft.Entries
	clear(entries)
	w.draft = wire.Message{Entries: entries[:0]}
	return &w.draft
}

func (w *worker) Local(rangeID uint64) *replica.Replica { return w.store.index.get(rangeID) }
func (w *worker) Held() int                             { return w.store.index.len() }
func (w *worker) Resubmit(c admission.Call)             { w.resubmits = append(w.resubmits, c) }
func (w *worker) ReadFailed(err error)                  { w.store.readFailed(err) }
func (w *worker) Fail(err error)                        { w.store.fail(err) }

func (w *worker) Confirm(rangeID uint64, reading admission.Reading) {
	w.store.confirmer.Confirm([]readindex.Held{{Reading: replica.Reading{Reading: reading, Replica: w.Local(rangeID)}}})
}

// exclusively runs a step after the current round.
func (w *worker) exclusively(step func() error) { w.exclusive = append(w.exclusive, step) }
