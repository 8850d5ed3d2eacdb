package cork

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

const gap = 100 * time.Microsecond

// line is a connection that counts its writes, and how long messages wait for them.
type line struct {
	mu             sync.Mutex
	cork           Cork
	epoch, oldest  time.Time
	queued, writes int
	longest        time.Duration
}

func newLine() *line {
	l := &line{epoch: time.Now()}
	l.cork = Cork{Gap: gap, Busy: 20, Release: func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.write()
	}}
	return l
}

func (l *line) send(weight int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.queued++; l.queued == 1 {
		l.oldest = time.Now()
	}
	if !l.cork.Holds(time.Since(l.epoch), weight) {
		l.write()
	}
}

func (l *line) write() {
	if l.queued > 0 {
		l.cork.Wrote(time.Since(l.epoch))
		l.queued, l.writes, l.longest = 0, l.writes+1, max(l.longest, time.Since(l.oldest))
	}
}

func TestOnlyABusyConnectionIsHeldAndNeverForLong(t *testing.T) {
	const messages = 10_003
	for name, c := range map[string]struct {
		burst, weight int
		every         time.Duration
		held          bool
	}{
		"busy":            {1, 3, gap / 10, true},
		"light":           {1, 1, gap / 10, false},
		"in bursts":       {30, 3, 3 * gap, false},
		"large, but rare": {1, 1000, 2 * gap, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			l := newLine()
			for i := range messages {
				if i%c.burst == 0 {
					time.Sleep(c.every)
				}
				l.send(c.weight)
			}
			time.Sleep(time.Second)
			l.mu.Lock()
			defer l.mu.Unlock()
			if c.held && l.writes > messages/5 || !c.held && l.writes < messages {
				t.Errorf("%s: %d writes", name, l.writes)
			}
			if l.queued > 0 || l.longest > gap*3/2 {
				t.Errorf("%s: %d are left, and one waited %v", name, l.queued, l.longest)
			}
		})
	}
}

func TestABusierConnectionIsWrittenHalfAsOften(t *testing.T) {
	const gaps = 1000
	for weight, want := range map[int]int{3: gaps, 5: gaps / 2} {
		synctest.Test(t, func(t *testing.T) {
			l := newLine()
			l.cork.Busier = 40
			for i := -10 * 2 * window; i < 10*gaps; i++ {
				if i == 0 {
					l.mu.Lock()
					l.writes = 0
					l.mu.Unlock()
				}
				time.Sleep(gap / 10)
				l.send(weight)
			}
			time.Sleep(time.Second)
			l.mu.Lock()
			defer l.mu.Unlock()
			if l.writes < want-1 || l.writes > want+1 || l.queued > 0 || l.longest > gap*5/2 {
				t.Errorf("with a weight of %d: %d writes, %d are left, and one waited %v", weight, l.writes, l.queued, l.longest)
			}
		})
	}
}
