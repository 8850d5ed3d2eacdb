package sim

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/client/feed"
)

// FirstFeedSeed and the billion seeds after it have feeds follow their storms.
const FirstFeedSeed = 46_000_000_000

const (
	judgedCheckpoints = "checkpoints of feeds that were judged"
	fedChanges        = "changes that feeds gave"
	halvedTimestamps  = "rounds of feeds that ended within a timestamp"
	lostFeeds         = "feeds that fell too far behind"
)

// A watcher keeps a copy of a span by a feed alone. The oracle judges that as it does scans.
type watcher struct {
	w      *workload
	span   keys.Span
	cursor *feed.Cursor
	// previous is set if it asks what each change replaced.
	previous bool
	copied   map[string]*seampb.Item
	last     *seampb.Item
}

func (w *workload) startFeeds() {
	start, end := w.span()
	for _, span := range []keys.Span{{}, {Start: start, End: end}} {
		(&watcher{w: w, span: span}).begin()
	}
	if w.c.floored {
		w.closeIdle()
	}
}

// begin scans the span, as a reader does at first and whenever it has fallen too far behind.
func (f *watcher) begin() {
	c := f.w.c
	at := c.Clock()
	f.copied, f.last, f.previous = map[string]*seampb.Item{}, new(seampb.Item), c.chance(0.5)
	f.cursor = feed.After(at, f.span, f.previous)
	scan := &seampb.Read{Key: f.span.Start, End: f.span.End, Shape: seampb.Read_CHANGES, Mode: seampb.Read_AT, Timestamp: at, Changes: new(seampb.ChangesQuery)}
	f.readPages(scan, func(read *seampb.Read, page *seampb.Changes) *seampb.Read {
		for _, item := range page.Versions {
			f.copied[string(item.Key)] = item
		}
		return read.NextPage(page)
	}, func(failure *seampb.Error) {
		if failure != nil {
			f.later(f.begin)
		} else {
			f.later(f.round)
		}
	})
}

func (f *watcher) later(next func()) {
	if c := f.w.c; !f.w.stopped {
		c.After(c.draw(Delay{Usual: 50 * time.Millisecond, Odds: 0.02, Worst: 4 * time.Second}), func() {
			if !f.w.stopped {
				next()
			}
		})
	}
}

func (f *watcher) readPages(read *seampb.Read, take func(*seampb.Read, *seampb.Changes) *seampb.Read, done func(*seampb.Error)) {
	if read == nil {
		done(nil)
		return
	}
	read.MaxBytes = pick[uint32](f.w.c, 200, 2000, 0, 0)
	f.w.c.unjudged(&seampb.Request{Read: read}, 3*time.Second, func(response *seampb.Response) {
		if response.Error != nil {
			done(response.Error)
		} else if !f.w.stopped {
			f.readPages(take(read, response.Changes), take, done)
		}
	})
}

// round reads a few pieces side by side, which have nothing to do with the ranges.
func (f *watcher) round() {
	c, since := f.w.c, f.cursor.Through()
	room := pick[int64](c, 300, 3000, 1<<20, 1<<20)
	round := f.cursor.Begin(c.Clock(), func(size int64) bool { return size <= room })
	if c.floored {
		_, through := round.Period()
		q := c.Inquire(round.Span, since, through)
		q.askSome(func() { f.read(round, since, q.Runs().Rest(round.Span)) })
		return
	}
	pieces := []keys.Span{round.Span}
	for _, key := range c.config.Keys {
		if rest := &pieces[len(pieces)-1]; key > string(rest.Start) && rest.Contains([]byte(key)) && c.chance(0.06) {
			rest.End = []byte(key)
			pieces = append(pieces, keys.Span{Start: rest.End, End: round.Span.End})
		}
	}
	f.read(round, since, pieces)
}

// read ends a round, whose other keys are idle.
func (f *watcher) read(round *feed.Round, since int64, pieces []keys.Span) {
	c := f.w.c
	end := func() {
		changes, checkpoint := round.End()
		f.apply(since, changes, checkpoint)
		f.later(f.round)
	}
	if len(pieces) == 0 && !f.w.stopped {
		end()
	}
	var failure *seampb.Error
	left := len(pieces)
	for _, piece := range pieces {
		f.readPages(round.Read(piece), round.Take, func(e *seampb.Error) {
			switch failure, left = cmp.Or(failure, e), left-1; {
			case left > 0:
			case failure.GetCode() == seampb.Error_TOO_OLD:
				c.counts.note(lostFeeds)
				f.later(f.begin)
			case failure != nil:
				f.later(f.round)
			default:
				end()
			}
		})
	}
}

// apply also judges the copy at the timestamps of other answers, where a change that was missed and then overwritten would show.
func (f *watcher) apply(since int64, changes []feed.Change, checkpoint int64) {
	c, through := f.w.c, f.cursor.Through()
	times := slices.DeleteFunc(slices.Clone(f.w.moments), func(at int64) bool { return at <= since || at >= through || c.chance(0.7) })
	slices.Sort(times)
	for _, at := range append(slices.Compact(times), through) {
		for ; len(changes) > 0 && changes[0].Item.Modified <= at; changes = changes[1:] {
			f.take(since, changes[0])
		}
		if at > since {
			f.judge(at)
		}
	}
	if checkpoint == 0 {
		c.counts.note(halvedTimestamps)
	} else if c.counts.note(judgedCheckpoints); checkpoint != through || checkpoint < since || len(changes) > 0 {
		c.Failf("a feed went from %d to %d, and gave the checkpoint %d after %d later changes", since, through, checkpoint, len(changes))
	}
	for _, change := range changes {
		f.take(since, change)
	}
}

func (f *watcher) take(since int64, change feed.Change) {
	c, item := f.w.c, change.Item
	was := f.copied[string(item.Key)]
	if change.Previous != nil {
		change.Previous.Key = item.Key
	}
	switch {
	case item.Modified <= since, cmp.Or(cmp.Compare(item.Modified, f.last.Modified), bytes.Compare(item.Key, f.last.Key)) <= 0:
		c.Failf("a feed that had reached %d gave%s after%s", since, fields(item), fields(f.last))
	case item.Deleted() && was == nil, f.previous && !was.EqualVT(change.Previous):
		c.Failf("a feed says that%s replaced %v, and its copy has %v", fields(item), change.Previous, was)
	}
	if f.last, f.copied[string(item.Key)] = item, item; item.Deleted() {
		delete(f.copied, string(item.Key))
	}
	c.counts.note(fedChanges)
}

func (f *watcher) judge(at int64) {
	items := slices.SortedFunc(maps.Values(f.copied), func(a, b *seampb.Item) int { return bytes.Compare(a.Key, b.Key) })
	read := f.w.c.history.BeginRead(&seampb.Read{Key: f.span.Start, End: f.span.End, Mode: seampb.Read_AT, Shape: seampb.Read_SCAN, Timestamp: at, Confirmed: true})
	if err := read.Answered(&seampb.Response{Timestamp: at, Items: items, Count: uint64(len(items)), Whole: true}, "a feed's copy"); err != nil {
		f.w.c.Failf("%w", err)
	}
}
