package server

import (
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/gcpace"
)

const (
	// Reads need a place for largeMemory after a value of largeValue bytes has been read.
	largeValue  = 128 << 10
	largeMemory = 5 * time.Second
	// There is a place for each bytesPerPlace of the share for reads.
	bytesPerPlace, leastPlaces = 2 << 20, 8
	// placeTimeout ends the wait behind those that are stuck, as they might be on a disk that hangs.
	placeTimeout = 3 * time.Second
)

// largeReads bounds the goroutines that are in the store for reads, and their garbage, while large values are being read. A read
// copies its value several times before any budget can count it, and nothing in a request tells how large that will be.
type largeReads struct {
	places chan struct{}
	until  atomic.Int64 // a time since the server's epoch
}

func placesFor(share int64) chan struct{} {
	return make(chan struct{}, max(share/bytesPerPlace, leastPlaces))
}

// note takes the answer to a read.
func (l *largeReads) note(resp *seampb.Response, now time.Duration) {
	if len(resp.Item.GetValue()) >= largeValue {
		l.until.Store(int64(now + largeMemory))
	}
}

// recent reports whether reads need a place.
func (l *largeReads) recent(now time.Duration) bool { return int64(now) < l.until.Load() }

// enter reports whether it has got a place, which is held until leave.
func (l *largeReads) enter() bool {
	timeout := time.NewTimer(placeTimeout)
	defer timeout.Stop()
	select {
	case l.places <- struct{}{}:
		gcpace.Garbage.Wait()
		return true
	case <-timeout.C:
		return false
	}
}

func (l *largeReads) leave() { <-l.places }

// Copied lets the store brake after each large value, on whatever goroutine reads it.
func (t *ticket) Copied(bytes int) { gcpace.Garbage.Note(bytes) }
