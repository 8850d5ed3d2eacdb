package etcdapi

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/base/memory"
	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/client"
)

const (
	// near is how far a reader may be behind a watch that joins it.
	near = int64(time.Second / 2)
	// Beyond so many topics, a watch that lies in one range shares the feed of that whole range.
	exactTopics = 32
	// retryAfter is about the pause after a failure that may pass.
	retryAfter = 200 * time.Millisecond
	// overloadPatience is how long a reader may be refused before a client is sent elsewhere.
	overloadPatience = 30 * time.Second
	// A reader loses its turn if its feed gives nothing for turnLasts, since its range may have no majority.
	turnLasts = 5 * time.Second
)

// errLargeRevision ends a feed that must be opened again in its turn.
var errLargeRevision = errors.New("the readers' unfinished revisions are too large")

// A topic is what a reader asks the feed for.
type topic struct {
	start, end string
	previous   bool
}

// A reader follows a topic for as long as it has watches. None of their cursors is before its own.
type reader struct {
	topic
	stop    context.CancelFunc
	cursor  int64
	watches map[*watch]bool
	// large is the revision for which it has last needed its turn.
	large int64
}

// topicFor, join, leave and readerNear run under mu.
func (s *Watches) topicFor(w *watch) topic {
	t := topic{string(w.span.Start), string(w.span.End), w.previous}
	if !w.alone && s.readers[t] == nil && len(s.readers) >= exactTopics {
		if d := s.cluster.CachedRange(w.span.Start, nil); d != nil && d.Span().Covers(w.span) {
			shared := d.Span().Intersect(w.apart)
			t.start, t.end = string(shared.Start), string(shared.End)
		}
	}
	return t
}

func (s *Watches) join(w *watch) {
	t := s.topicFor(w)
	if w.reader = s.readerNear(t, w.cursor, nil); w.reader == nil || w.alone && w.reader.cursor != w.cursor {
		ctx, stop := context.WithCancel(context.Background())
		w.reader = &reader{topic: t, stop: stop, cursor: w.cursor, watches: map[*watch]bool{}}
		s.readers[t] = append(s.readers[t], w.reader)
		go s.read(ctx, w.reader)
		go s.oversee(ctx, w.reader)
	}
	w.reader.watches[w] = true
}

func (s *Watches) leave(w *watch) {
	r := w.reader
	if w.reader = nil; r == nil {
		return
	}
	if delete(r.watches, w); len(r.watches) > 0 {
		return
	}
	r.stop()
	if s.readers[r.topic] = slices.DeleteFunc(s.readers[r.topic], func(other *reader) bool { return other == r }); len(s.readers[r.topic]) == 0 {
		delete(s.readers, r.topic)
	}
}

// readerNear returns a reader that has not passed a cursor and soon will, or nil.
func (s *Watches) readerNear(t topic, cursor int64, except *reader) *reader {
	for _, r := range s.readers[t] {
		if r != except && r.cursor <= cursor && cursor-r.cursor <= near {
			return r
		}
	}
	return nil
}

// read runs a reader, and alone changes its cursor. The feed's memory counts for the stream of one of its watches.
func (s *Watches) read(ctx context.Context, r *reader) {
	for admitted := time.Now(); ctx.Err() == nil; {
		payer, from := s.anyWatchOf(r), r.cursor
		if payer == nil {
			return
		}
		err := s.follow(ctx, r, payer, nil)
		if errors.Is(err, errLargeRevision) {
			err = s.followInTurn(ctx, r)
		}
		if r.cursor > from || !errors.Is(err, client.ErrOverloaded) {
			admitted = time.Now()
		}
		switch {
		case err == nil:
			continue
		case time.Since(admitted) > overloadPatience:
			payer.stream.dismiss(err.Error())
		case client.IsRetryable(err), errors.Is(err, client.ErrFuture), ctx.Err() != nil:
		case errors.Is(err, client.ErrTooOld): // history goes all the time, so the revision to name is well inside it
			if now := s.node.SureTime(); now != 0 {
				s.giveUp(r, max(r.cursor+2, now-int64(s.node.History.Kept()/2)))
			}
		default:
			payer.stream.end(statusOf(ctx, err))
		}
		sleep.For(ctx, rand.N(2*retryAfter))
	}
}

func (s *Watches) anyWatchOf(r *reader) *watch {
	s.mu.Lock()
	defer s.mu.Unlock()
	for w := range r.watches {
		return w
	}
	return nil
}

func (s *Watches) serves(r *reader, w *watch) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return w.reader == r
}

// giveUp ends a reader that cannot get to a revision. A watch that wants less than the reader may fare better by itself.
func (s *Watches) giveUp(r *reader, revision int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for w := range r.watches {
		if w.alone = w.cursor > r.cursor || !r.isFor(w); w.alone {
			w.pause()
		} else {
			w.compacted(max(seampb.Round(revision), s.node.History.Compacted()))
		}
	}
}

// followInTurn takes a reader past a large revision. Readers do that one by one, or each would crowd out the others.
func (s *Watches) followInTurn(ctx context.Context, r *reader) error {
	if err := s.turn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.turn.Release(1)
	payer := s.anyWatchOf(r)
	if payer == nil {
		return nil
	}
	ctx, end := context.WithCancel(ctx)
	defer end()
	turn := time.AfterFunc(turnLasts, end)
	defer turn.Stop()
	if err := s.follow(ctx, r, payer, turn); ctx.Err() == nil {
		return err
	}
	return nil
}

// follow gives a reader's watches whole revisions, and returns nil if the reader should open the feed anew. A revision that comes in parts
// may take half of the largest response if the reader has the turn. The other readers' may take a quarter of that together.
func (s *Watches) follow(ctx context.Context, r *reader, payer *watch, turn *time.Timer) error {
	if now := s.node.SureTime(); now != 0 && r.cursor-now > int64(time.Minute) {
		return client.ErrFuture
	}
	var events []event
	var held int64
	defer func() { s.unfinished.Add(-held) }()
	options := client.WatchOptions{After: r.cursor, Previous: r.previous}
	for batch, err := range s.cluster.Watch(memory.WithAccount(ctx, payer.stream.account), []byte(r.start), []byte(r.end), options) {
		if err != nil {
			return err
		}
		var size int64
		from := len(events)
		for _, change := range batch.Changes {
			events = appendEvents(events, change)
		}
		for _, e := range events[from:] {
			size += footprintOf(e.Event)
		}
		if held += size; turn != nil {
			turn.Reset(turnLasts)
		}
		switch all, most := s.unfinished.Add(size), s.node.MaxResponse/2; {
		case batch.Checkpoint != 0:
			if s.deliver(r, events, batch.Checkpoint); turn != nil && batch.Checkpoint >= r.large {
				return nil
			}
			s.unfinished.Add(-held)
			events, held = nil, 0
		case held > most:
			s.passLarge(r, events)
			return nil
		case all > most/4 && turn == nil:
			r.large = r.cursor + 1
			if len(events) > 0 {
				r.large = events[len(events)-1].Kv.ModRevision
			}
			return errLargeRevision
		}
		if !s.serves(r, payer) { // if it has stalled, its connection has no room
			return nil
		}
	}
	return nil
}

// deliver also hands the watches to another reader, if one is just behind, or if the range that they shared has split.
func (s *Watches) deliver(r *reader, events []event, checkpoint int64) {
	slices.SortFunc(events, compareEvents)
	s.mu.Lock()
	defer s.mu.Unlock()
	var byKey []event
	r.cursor = checkpoint
	other, d := s.readerNear(r.topic, checkpoint, r), s.cluster.CachedRange([]byte(r.start), nil)
	split := d != nil && keys.CompareEnds(d.End, []byte(r.end)) < 0
	for w := range r.watches {
		own := events
		if len(events) > 0 && !r.isFor(w) {
			if byKey == nil {
				byKey = slices.SortedFunc(slices.Values(events), func(a, b event) int { return bytes.Compare(a.Kv.Key, b.Kv.Key) })
			}
			own = within(byKey, w.span)
		}
		if w.offer(own, checkpoint); split && w.reader == r && !r.isFor(w) && s.topicFor(w) != r.topic {
			s.leave(w)
			s.join(w)
		} else if other != nil && w.reader == r && !w.alone {
			s.leave(w)
			w.reader, other.watches[w] = other, true
		}
	}
}

// isFor reports whether a topic is a watch's own span, and no wider.
func (t topic) isFor(w *watch) bool {
	return t.start == string(w.span.Start) && t.end == string(w.span.End)
}

// within takes events in key order, and returns those of a span, in a watch's order.
func within(events []event, span keys.Span) []event {
	events = events[sort.Search(len(events), func(i int) bool { return bytes.Compare(events[i].Kv.Key, span.Start) >= 0 }):]
	events = slices.Clone(events[:sort.Search(len(events), func(i int) bool { return !span.Contains(events[i].Kv.Key) })])
	slices.SortFunc(events, compareEvents)
	return events
}

// An event has the place of its operation in a Txn.
type event struct {
	*mvccpb.Event
	place uint32
}

func compareEvents(a, b event) int {
	return cmp.Or(cmp.Compare(a.Kv.ModRevision, b.Kv.ModRevision), cmp.Compare(a.place, b.place), bytes.Compare(a.Kv.Key, b.Kv.Key))
}

// appendEvents gives two for a key that one Txn has deleted and put.
func appendEvents(events []event, change client.Change) []event {
	own, wipe := seampb.SplitPlace(client.PlaceOf(change))
	if wipe != 0 {
		deletion := client.Change{Item: client.Item{Key: change.Key, Modified: change.Modified}, Deleted: true, Previous: change.Previous}
		events = append(events, eventOf(deletion, wipe))
	}
	if change.Version == 1 {
		change.Previous = nil
	}
	return append(events, eventOf(change, own))
}

// eventOf copies the keys and values, or an event in an outbox would keep a whole page of the feed alive.
func eventOf(change client.Change, place uint32) event {
	copied := func(item client.Item) *mvccpb.KeyValue {
		item.Key, item.Value = bytes.Clone(item.Key), bytes.Clone(item.Value)
		return keyValueOf(item)
	}
	event := event{&mvccpb.Event{Kv: copied(change.Item)}, place}
	if change.Deleted {
		event.Type = mvccpb.DELETE
	}
	if change.Previous != nil {
		event.PrevKv = copied(*change.Previous)
	}
	return event
}
