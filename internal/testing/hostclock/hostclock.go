// Package hostclock times the tests that judge whether a load is carried.
//
// The host of a virtual machine can take its processors away for many seconds, and a cluster then
// does a twentieth of its work. The kernel counts that time as stolen. Nothing in the machine is
// charged as such, so a node that spins or hangs gains nothing here.
package hostclock

import (
	"context"
	"fmt"
	"os"
	"sync"
	"time"
)

const (
	period = time.Second
	// A period is lost if the host withheld over this share of the time that the processors wanted.
	stolenShare = 0.15
	// leastTicks, of 10 ms each, is the least that must be stolen for that share to mean anything.
	leastTicks = 20
	// mostLost bounds what a test is given back, so that it ends and judges on any host.
	mostLost = time.Minute
)

// A Clock counts the time that a test has lost to the host. With no word from the kernel, that is none.
type Clock struct {
	mu   sync.Mutex
	last usage
	lost time.Duration
}

// usage is the ticks for which the processors ran, and for which they were kept waiting.
type usage struct{ ran, stolen int64 }

func parse(stat string) usage {
	var user, nice, system, idle, waiting, irq, softIRQ, stolen int64
	if _, err := fmt.Sscanf(stat, "cpu %d %d %d %d %d %d %d %d", &user, &nice, &system, &idle, &waiting, &irq, &softIRQ, &stolen); err != nil {
		return usage{}
	}
	return usage{user + nice + system + irq + softIRQ, stolen}
}

func read() usage {
	stat, _ := os.ReadFile("/proc/stat")
	return parse(string(stat))
}

// Start returns a clock that counts until ctx ends.
func Start(ctx context.Context) *Clock {
	c := &Clock{last: read()}
	go func() {
		for ticks := time.Tick(period); ; {
			select {
			case <-ticks:
				c.note(read())
			case <-ctx.Done():
				return
			}
		}
	}()
	return c
}

func (c *Clock) note(now usage) {
	c.mu.Lock()
	defer c.mu.Unlock()
	ran, stolen := now.ran-c.last.ran, now.stolen-c.last.stolen
	c.last = now
	if c.lost < mostLost && stolen >= leastTicks && float64(stolen) > stolenShare*float64(ran+stolen) {
		c.lost += period
	}
}

// Lost is how much time the host has taken so far.
func (c *Clock) Lost() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.lost
}

// Now is the time, less what has been lost. It goes back by a second as that is found to be lost.
func (c *Clock) Now() time.Time { return time.Now().Add(-c.Lost()) }

// Sleep waits until so much time has passed that was not lost.
func (c *Clock) Sleep(d time.Duration) {
	for end := c.Now().Add(d); d > 0; d = end.Sub(c.Now()) {
		time.Sleep(d)
	}
}
