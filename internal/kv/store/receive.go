package store

import (
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/prefetch"
	"github.com/seamkv/seam/internal/kv/peers"
	"github.com/seamkv/seam/internal/kv/raftgroup"
	"github.com/seamkv/seam/internal/kv/replica"
	"github.com/seamkv/seam/internal/kv/replica/apply"
	"github.com/seamkv/seam/internal/kv/wire"
)

// maxInboxBytes bounds the messages waiting for a worker. Raft sends again what is dropped.
const maxInboxBytes = 64 << 20

// delivery is a message or a frame, and the process that it came from.
type delivery struct {
	*wire.Message
	frame *wire.Frame
	from  raftgroup.Sender
	// to is filled in by the worker, and is nil if it had no such replica.
	to *replica.Replica
}

// Receive takes a batch from another store, and keeps its frames and messages, but not the lists of them. One for a third store is passed on.
func (s *Store) Receive(b *wire.Batch) {
	if s.stopped.Load() {
		return
	}
	if s.Ended() || b.EndedIn != 0 {
		s.ending.receive(b)
		return
	}
	if b.Via == s.env.Store && !b.Relayed {
		b.Relayed = true
		s.network.Send(b)
		return
	}
	ok, reply, change := s.env.Peers.Admit(b)
	if reply != nil {
		s.network.Send(reply)
	}
	if change != nil {
		s.announce(*change)
	}
	if ok {
		s.dispatch(b)
	}
}

// Refused takes the network's word that a store's address turns connections away.
func (s *Store) Refused(store uint64) {
	if change := s.env.Peers.Refused(store); change != nil && !s.stopped.Load() {
		s.announce(*change)
	}
}

// Slack is how much longer than usual the network should wait for a store.
func (s *Store) Slack(store uint64) time.Duration { return s.env.Peers.Slack(store) }

func senderOf(b *wire.Batch) raftgroup.Sender {
	return raftgroup.Sender{Store: b.From, Incarnation: b.FromIncarnation, Boot: b.FromBoot}
}

// dispatch takes each part of a batch to whoever it is for.
func (s *Store) dispatch(b *wire.Batch) {
	if len(b.Frames)+len(b.Messages) > 0 {
		for _, w := range s.workers {
			w.accept(b)
		}
	}
	if b.ReadIndexRequest != nil {
		forReads{s}.answerReadIndex(senderOf(b), b.ReadIndexRequest)
	}
	if b.ReadIndexResponse != nil {
		s.confirmer.TakeAnswer(senderOf(b), b.ReadIndexResponse)
	}
	if from, transfer := b.From, b.Transfer; transfer != nil {
		s.control.Post(func() { s.control.stepTransfer(from, transfer) })
	}
	if grant := b.IdGrant; grant.GetBoot() == s.env.Boot {
		s.ids.add(grant)
	}
}

// accept puts the batch's frames and messages for this worker in its inbox. It takes those frames out of
// the batch, since the worker may release them while the next worker's are still being sought.
func (w *worker) accept(b *wire.Batch) {
	myFrame := func(f *wire.Frame) bool { return f != nil && f.ToWorker == uint32(w.loop) }
	mine := func(m *wire.Message) bool { return w.store.workerOf(m.Range) == w }
	if !slices.ContainsFunc(b.Frames, myFrame) && !slices.ContainsFunc(b.Messages, mine) {
		return
	}
	from := senderOf(b)
	w.scheduler.deposit(func(in *inbox) {
		for i, f := range b.Frames {
			if myFrame(f) && in.bytes < maxInboxBytes {
				b.Frames[i] = nil
				in.messages, in.bytes = append(in.messages, delivery{frame: f, from: from}), in.bytes+frameWeight(f)
				if len(f.Appends)+len(f.Committed)+len(f.Kept) == 0 {
					in.acks++
				}
			}
		}
		for _, m := range b.Messages {
			if mine(m) && in.bytes < maxInboxBytes {
				in.messages, in.bytes = append(in.messages, delivery{Message: m, from: from}), in.bytes+weight(m)
			}
		}
	})
}

// announce tells everything that depends on a peer of a change in it.
func (s *Store) announce(c peers.Change) {
	s.env.Logger.Debug("peer changed", "store", c.Store, "health", c.Health, "restarted", c.Restarted)
	if c.Health == peers.Silent || c.Restarted {
		s.control.Post(func() { s.control.lost(c.Store) })
	}
	s.visitAll(func(r *replica.Replica) { r.PeerChanged(c) })
}

// visitAll has each replica's worker call do.
func (s *Store) visitAll(do func(*replica.Replica)) { s.visit(s.index.all(), do) }

// deliver drops what is from a boot that has ended while it waited, so that
// a leader hears a follower's incarnations in the order in which they began.
func (w *worker) deliver(deliveries []delivery) {
	deliveries = slices.DeleteFunc(deliveries, func(d delivery) bool { return d.from.Boot != w.peer(d.from.Store).process.Boot })
	for {
		at := slices.IndexFunc(deliveries, func(d delivery) bool { return d.frame != nil })
		if at < 0 {
			w.stepAll(deliveries)
			return
		}
		w.stepAll(deliveries[:at])
		w.stepFrame(w.peer(deliveries[at].from.Store), deliveries[at].frame)
		deliveries = deliveries[at+1:]
	}
}

func (w *worker) stepAll(messages []delivery) {
	if len(messages) == 0 {
		return
	}
	w.store.index.addressees(messages)
	prefetch.Each(messages, replica.PrefetchDepth, func(d *delivery, depth int) { d.to.PrefetchForAppend(depth) }, func(d *delivery) {
		if d.WellFormed() {
			w.step(d.from, d.to, d.Message)
		}
	})
}

func (w *worker) step(from raftgroup.Sender, r *replica.Replica, m *wire.Message) {
	if news := m.Control.GetNews(); news.GetRange() != nil {
		w.store.env.Directory.Learn(news)
	}
	if r == nil { // an earlier message of the round may have made it
		r = w.Local(m.Range)
	}
	switch {
	case m.Control.GetSurveyQuestion() != nil:
		w.answerSurvey(from.Store, m.Range, m.Control.SurveyQuestion)
	case m.Control.GetCustodyQuestion() != nil:
		w.answerCustody(from, m.Range, m.Control.CustodyQuestion)
	case m.Control.GetCustodyAnswer() != nil:
		w.store.takeCustody(m.Control.CustodyAnswer)
	case r == nil:
		w.stepAbsent(from, m)
	case m.Control != nil || m.To == r.ID():
		r.Step(from, m)
	default:
		if proof := r.Succeeded(m); proof != nil {
			w.exclusively(func() error { return w.remove(r, proof) })
		}
	}
}

// stepAbsent takes a message for a range that has no replica here.
func (w *worker) stepAbsent(from raftgroup.Sender, m *wire.Message) {
	s := w.store
	if m.Control != nil {
		return
	}
	tombstone, err := apply.ReplicaTombstone(s.env.Engine, m.Range)
	switch {
	case err != nil:
		s.fail(err)
	case m.Introduction.GetLearner() && w.leaving():
		// With no learner the store gains no vote, so once no range names it, none will rely on it.
	case m.To > tombstone.Replica && m.Introduction != nil:
		r := replica.New(&s.env, w, m.Range, m.To, m.Introduction)
		s.index.add(r)
		r.Raft().Start()
		r.Step(from, m)
	case m.To <= tombstone.Replica && tombstone.Proof != nil:
		w.Send(from.Store, s.env.Control(m.Range, &wire.Control{News: &seampb.Route{Range: tombstone.Proof}}))
	}
}

func (w *worker) answerSurvey(asker, rangeID uint64, q *wire.Survey) {
	s := w.store
	tombstone, err := apply.ReplicaTombstone(s.env.Engine, rangeID)
	if err != nil {
		s.fail(err)
		return
	}
	local := []*seampb.Descriptor{tombstone.Proof}
	if r := s.index.holder(q.Start); r != nil {
		committed, v := r.Raft().Committed(), r.View()
		if committed > v.Followed() {
			return // it may know of a newer descriptor than it shows, and will be asked again
		}
		// A paused replica never applies, and its store may be waiting for this very range to do without it.
		local = append(append(local, v.RangeState.GetRange(), v.Latest), v.SplitOff...)
	}
	w.Send(asker, raftgroup.AnswerSurvey(&s.env.Env, rangeID, q, local...))
}

func (w *worker) leaving() bool {
	self, _ := w.store.env.Cluster().Store(w.store.env.Store)
	return self.Leaving
}
