package etcdapi

// A revision that is too large to hold is read while it is sent. History does not change, so it can be read
// once for its size, which a gRPC message begins with, and again for each large operation, since it comes by key.

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/net/rpc"
)

// largeBytes is what such a revision takes besides its feed: a part, and the events that wait for an earlier operation's.
const largeBytes = 2 * fragmentBytes

// queuedBytes is what it counts for in an outbox. One that seemed empty would take a whole revision more, and leave its feed no room.
const queuedBytes = 128

// Such revisions may together take one part in largeShare of the largest response. Any more could leave their feeds no room.
const largeShare = 6

// passLarge takes a reader past the revision of the last of some events, of which those are only the beginning.
func (s *Watches) passLarge(r *reader, events []event) {
	revision := events[len(events)-1].Kv.ModRevision
	s.deliver(r, slices.DeleteFunc(events, func(e event) bool { return e.Kv.ModRevision == revision }), revision-1)
	s.mu.Lock()
	defer s.mu.Unlock()
	r.cursor = revision
	told := map[*watchStream]bool{}
	for w := range r.watches {
		if w.cursor >= revision {
			continue
		} else if w.alone = !r.isFor(w); w.alone { // its own share may be small
			w.pause()
			continue
		}
		if !told[w.stream] { // nothing can follow a revision that fails halfway
			told[w.stream] = true
			w.stream.tellIdle()
		}
		w.stream.account.Charge(queuedBytes)
		w.stream.enqueue(outgoing{watch: w, large: revision, bytes: queuedBytes})
		w.cursor, w.told, w.eventful = revision, revision, true
	}
}

// sendLarge sends a watch its events of a revision. The cursor is past that already, so any failure must end the stream.
func (w *watch) sendLarge(revision int64) error {
	st := w.stream
	t := &largeTurn{st: st}
	defer t.end()
	if err := t.take(); err != nil {
		return err
	}
	head := &pb.WatchResponse{Header: st.s.node.header(revision), WatchId: w.id}
	size, places := proto.Size(head), map[uint32]int64{}
	err := w.eachByKey(revision, w.span, func(e event) error {
		size += proto.Size(&pb.WatchResponse{Events: []*mvccpb.Event{e.Event}})
		places[e.place] += footprintOf(e.Event)
		return nil
	})
	switch {
	case err != nil || len(places) == 0:
		return err
	case w.fragment:
		return w.eachPart(t, revision, places, func(events []*mvccpb.Event, more bool) error {
			return st.call.Send(&pb.WatchResponse{Header: head.Header, WatchId: w.id, Events: events, Fragment: more})
		})
	case size > math.MaxInt32: // gRPC has no such message
		return w.abandon(revision)
	}
	return rpc.SendInParts(st.ctx, size, func(send func(any) error) error {
		err := w.eachPart(t, revision, places, func(events []*mvccpb.Event, _ bool) error { return send(&pb.WatchResponse{Events: events}) })
		if err != nil {
			return err
		}
		return t.send(func() error { return send(head) }) // last, so that the message is whole only if the revision is
	})
}

// abandon cancels a watch in place of a revision, ahead of what the outbox has for it.
func (w *watch) abandon(revision int64) error {
	st := w.stream
	st.s.mu.Lock()
	if w.abandoned = true; st.watches[w.id] == w {
		w.remove()
	}
	st.s.mu.Unlock()
	return st.call.Send(&pb.WatchResponse{Header: st.s.node.header(revision - 1), WatchId: w.id, Canceled: true, CompactRevision: seampb.Round(revision + 1)})
}

// eachPart gives a revision's events in a watch's order, about fragmentBytes at a time. places has the size of each operation's.
func (w *watch) eachPart(t *largeTurn, revision int64, places map[uint32]int64, send func(_ []*mvccpb.Event, more bool) error) error {
	var part []*mvccpb.Event
	var bytes int64
	order, rest := slices.Sorted(maps.Keys(places)), w.span
	add := func(e event) error {
		if bytes += footprintOf(e.Event); bytes > fragmentBytes && len(part) > 0 {
			if err := t.send(func() error { return send(part, true) }); err != nil {
				return err
			} else if part, bytes = nil, 0; t.mustGiveWay() { // it keeps nothing meanwhile, and reads this event again
				order, rest.Start = order[slices.Index(order, e.place):], e.Kv.Key
				return errGivesWay
			}
			bytes = footprintOf(e.Event)
		}
		part = append(part, e.Event)
		return nil
	}
	// Each reading sends one operation's events as they come. If it has the whole span, it keeps those of the small ones that follow.
	for resumed := false; len(order) > 0; {
		n := 1
		for room := int64(fragmentBytes); !resumed && n < len(order) && places[order[n]] <= room; n++ {
			room -= places[order[n]]
		}
		var kept []event
		err := w.eachByKey(revision, rest, func(e event) error {
			if e.place == order[0] {
				return add(e)
			} else if order[0] < e.place && e.place <= order[n-1] {
				kept = append(kept, e)
			}
			return nil
		})
		for slices.SortFunc(kept, compareEvents); err == nil && len(kept) > 0; kept = kept[1:] {
			err = add(kept[0])
		}
		if resumed = err == errGivesWay; resumed {
			err = t.giveWay()
		} else {
			order, rest = order[n:], w.span
		}
		if err != nil {
			return err
		}
	}
	return t.send(func() error { return send(part, false) })
}

// eachByKey reads a watch's events of a revision in a span. The stream's other watches wait meanwhile, so it gives up on a feed that is silent for leaveAfter.
func (w *watch) eachByKey(revision int64, rest keys.Span, take func(event) error) error {
	ctx, cancel := context.WithCancel(w.stream.ctx)
	defer cancel()
	silence := time.AfterFunc(leaveAfter, cancel)
	defer silence.Stop()
	for {
		var failure error
		for batch, err := range w.stream.s.cluster.Watch(ctx, rest.Start, rest.End, client.WatchOptions{After: revision - 1, Previous: w.previous}) {
			failure = err
			for _, change := range batch.Changes {
				if change.Modified > revision {
					return nil
				}
				silence.Stop()
				for _, e := range appendEvents(nil, change) {
					if !w.wants(e.Event) {
						continue
					} else if err := take(e); err != nil {
						return err
					}
				}
				silence.Reset(leaveAfter)
				rest.Start = keys.Next(change.Key)
			}
			if batch.Checkpoint >= revision || rest.Empty() {
				return nil
			}
		}
		if errors.Is(failure, client.ErrTooOld) || !sleep.For(ctx, retryAfter) {
			return status.Errorf(codes.Unavailable, "seam: cannot read revision %d: %v", revision, failure)
		}
	}
}
