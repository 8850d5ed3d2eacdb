package store

// A store closes a timestamp T in all its idle ranges at once, with no entry in their logs (R70).
//
//	1. It raises its floor to T. Its leaders write above that from then on, and its votes carry it.
//	2. It syncs the floor, and lets each worker end the round in which it may have read the old one.
//	3. It describes its replicas, in stretches. Package client/idle says what the answers of a majority prove.

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/base/prefetch"
	"github.com/seamkv/seam/internal/kv/eval"
	"github.com/seamkv/seam/internal/kv/replica"
	"github.com/seamkv/seam/internal/kv/replica/admission"
	"github.com/seamkv/seam/internal/kv/replica/lifecycle"
	"github.com/seamkv/seam/internal/kv/storeenv"
	"github.com/seamkv/seam/internal/storage/raftlog"
)

const (
	// stretchRanges is a stretch's usual length. While voters disagree about one range, its whole stretch must be read.
	stretchRanges = 128
	// maxIdleBytes is the size at which an answer takes no more stretches.
	maxIdleBytes = 2 << 20
	// maxFloorCalls bounds the reads that wait.
	maxFloorCalls = 1024
)

// floorKeeper answers the reads of shape IDLE. One sync serves all that have come during the last.
type floorKeeper struct {
	store *Store

	mu      sync.Mutex
	waiting []admission.Call
	// promised is the latest floor for which step 2 is done.
	promised           int64
	syncing, answering bool
}

// load must come before any replica votes or proposes.
func (k *floorKeeper) load(s *Store) {
	k.store = s
	s.env.RaiseFloor(int64(s.env.Log.Range(replica.FloorLog).Meta().Term))
}

func (k *floorKeeper) take(c admission.Call) {
	env, at := &k.store.env, c.Request.Read.Timestamp
	switch {
	case at > max(env.Peers.Limit(), env.Floor.Get()):
		c.Refuse(seampb.Error_UNAVAILABLE, nil, "the timestamp is ahead of the clock")
		return
	case k.store.stopped.Load(), k.store.Hung(), env.Space() > storeenv.Full:
		c.Refuse(seampb.Error_UNAVAILABLE, nil, "the store has stopped, or cannot use its disk")
		return
	}
	env.RaiseFloor(at)
	hastenFailovers(k.store, eval.SpanOf(c.Request.Read)) // a range with no leader cannot be closed
	k.mu.Lock()
	room := len(k.waiting) < maxFloorCalls
	if room {
		k.waiting = append(k.waiting, c)
	}
	if k.mu.Unlock(); !room {
		c.Refuse(seampb.Error_UNAVAILABLE, nil, "too many readers ask which ranges are idle")
	}
	k.goOn()
}

func (k *floorKeeper) isDue(c admission.Call) bool { return c.Request.Read.Timestamp <= k.promised }

// goOn starts whatever the waiting calls need, unless it is under way.
func (k *floorKeeper) goOn() {
	k.mu.Lock()
	sync := !k.syncing && slices.ContainsFunc(k.waiting, func(c admission.Call) bool { return !k.isDue(c) })
	answer := !k.answering && slices.ContainsFunc(k.waiting, k.isDue)
	k.syncing, k.answering = k.syncing || sync, k.answering || answer
	k.mu.Unlock()
	if sync {
		k.promise(k.store.env.Floor.Get())
	}
	if answer {
		k.store.runtime.Go(TaskRead, k.answerNext)
	}
}

// promise is step 2. The floor is in the log, so the sync counter vouches for it (R19).
func (k *floorKeeper) promise(floor int64) {
	workers := k.store.workers
	var left atomic.Int32
	left.Store(int32(len(workers)))
	done := func() {
		if left.Add(-1) == 0 {
			k.mu.Lock()
			k.promised, k.syncing = floor, false
			k.mu.Unlock()
			k.goOn()
		}
	}
	for _, w := range workers[1:] {
		w.Post(done)
	}
	w := workers[0]
	w.Post(func() {
		w.logBatch.SetMeta(k.store.env.Log.Range(replica.FloorLog), raftlog.Meta{Term: uint64(floor)})
		w.AfterLog(done)
	})
}

func (k *floorKeeper) answerNext() {
	k.mu.Lock()
	i := slices.IndexFunc(k.waiting, k.isDue)
	c := k.waiting[i]
	k.waiting = slices.Delete(k.waiting, i, i+1)
	k.mu.Unlock()

	read := c.Request.Read
	c.Respond(&seampb.Response{Timestamp: read.Timestamp, Idle: k.describe(eval.SpanOf(read), read.Changes.Since)})
	k.mu.Lock()
	k.answering = false
	k.mu.Unlock()
	k.goOn()
}

// abandon answers the calls of a store that is closing.
func (k *floorKeeper) abandon() {
	for _, c := range k.waiting {
		c.Refuse(seampb.Error_UNAVAILABLE, nil, "the store is closing")
	}
}

// describe is step 3.
func (k *floorKeeper) describe(span keys.Span, since int64) *seampb.Idle {
	s := stretcher{Idle: &seampb.Idle{Store: k.store.ID()}}
	group := make([]holding, 0, 256)
	addGroup := func() {
		prefetch.Each(group, replica.RowPrefetchDepth, func(h *holding, depth int) { h.Value.PrefetchForRow(depth) }, func(h *holding) {
			if row, counts := h.Value.Row(since); counts {
				s.add(row)
			}
		})
		group = group[:0]
	}
	for h := range k.store.index.holders.Load().Overlapping(span) {
		if h.Value == nil {
			continue
		} else if group = append(group, h); len(group) < cap(group) {
			continue
		} else if addGroup(); s.bytes > maxIdleBytes {
			break
		}
	}
	addGroup()
	s.end()
	return s.Idle
}

// A stretcher gathers rows, in key order, into stretches.
type stretcher struct {
	*seampb.Idle
	bytes int
	// open is the last stretch, or nil, and last is the view of its last row.
	open *seampb.Stretch
	last *lifecycle.View
}

func (s *stretcher) add(row replica.Row) {
	v := row.View
	if s.open == nil || row.BeginsStretch(stretchRanges) || v.Roll.Voters != s.last.Roll.Voters || v.Roll.Start != s.last.Roll.End {
		s.end()
		s.open = &seampb.Stretch{Start: v.Span.Start, Voters: v.RangeState.Range.Voters()}
	}
	o := s.open
	s.last, o.Digest, o.Ranges = v, o.Digest+row.Digest, o.Ranges+1
	if !row.Leads {
		return
	} else if o.Led++; !row.Idle {
		o.Busy = append(o.Busy, v.Span.Start, v.Span.End)
		return
	}
	s.RequestThreshold, s.CallThreshold = max(s.RequestThreshold, v.Recall.RequestThreshold), max(s.CallThreshold, v.Recall.CallThreshold)
	if v.Recall.DatedThreshold > v.Recall.RequestThreshold {
		o.DatedThreshold = max(o.DatedThreshold, v.Recall.DatedThreshold)
	}
}

func (s *stretcher) end() {
	o := s.open
	if o == nil {
		return
	}
	o.End = s.last.Span.End
	if busy := len(o.Busy) / 2; busy > stretchRanges/8 && 4*busy > 3*int(o.Led) { // to list them would cost more than it saves
		o.Busy = [][]byte{o.Busy[0], o.Busy[len(o.Busy)-1]}
	}
	s.Stretches, s.bytes, s.open = append(s.Stretches, o), s.bytes+o.SizeVT(), nil
}
