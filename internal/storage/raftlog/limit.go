package raftlog

import (
	"sync"
	"sync/atomic"
)

// The files stay within Options.MaxBytes because the log's users add no entries while it is Full. Well before that it is
// Crowded, and its owner then truncates all that it can, and calls Relieve. That always lets some more in, so
// what cannot be truncated never stops the entries that it may be waiting for. Those who keep it must add no more once the log is Congested.

// These are in 32nds of Options.MaxBytes.
const (
	// An entry of one's own is let in up to ownLimit. One that is turned away from a leader must be sent again, so it has more room.
	ownLimit, leadersLeeway = 24, 4
	// At most crowdedAfter is written between two reliefs, and at least leastAllowed.
	crowdedAfter, leastAllowed = 4, 1
	// liveLimit is a little over the half that may be live for long.
	liveLimit = 18
)

// allowance counts the entries appended since Open, and has the counts at which the log is crowded and full.
type allowance struct {
	appended, crowdedAt, fullAt atomic.Int64
	first                       sync.Once
}

func (l *Log) part(n int64) int64 { return l.opts.MaxBytes / 32 * n }

// Crowded reports whether it is time to call Relieve.
func (l *Log) Crowded() bool { return l.beyond(&l.demand.crowdedAt) > 0 }

// Full reports whether new entries must wait for Relieve.
func (l *Log) Full() bool { return l.beyond(&l.demand.fullAt) > 0 }

// Overfull reports whether a leader's entries must wait too.
func (l *Log) Overfull() bool { return l.beyond(&l.demand.fullAt) > l.part(leadersLeeway) }

// Congested reports whether so much is live that Relieve cannot keep the files within their limit for much longer.
func (l *Log) Congested() bool { return l.live.Load() > l.part(liveLimit) }

func (l *Log) beyond(count *atomic.Int64) int64 {
	l.demand.first.Do(l.allowSome)
	return l.demand.appended.Load() - count.Load()
}

// Relieve is Maintain, after which the log is neither Crowded nor Full.
func (l *Log) Relieve() error {
	// A last file that has grown takes three turns: to make a spare, to move on to that, and to free it.
	for turn := 0; turn == 0 || turn < 3 && l.room() < l.part(leastAllowed); turn++ {
		if err := l.Maintain(); err != nil {
			return err
		}
	}
	l.allowSome()
	return nil
}

func (l *Log) allowSome() { l.allow(max(l.room(), l.part(leastAllowed))) }

// room is how much may be written before the log is full.
func (l *Log) room() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	last := len(l.segments) - 1
	return l.part(ownLimit) - totalSize(l.segments[:last]) - l.segments[last].offset(l.end.Load())
}

func (l *Log) allow(bytes int64) {
	appended := l.demand.appended.Load()
	l.demand.fullAt.Store(appended + bytes)
	l.demand.crowdedAt.Store(appended + min(bytes, bytes/2, l.part(crowdedAfter)))
}
