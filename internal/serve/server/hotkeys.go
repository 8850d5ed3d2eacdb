package server

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/arena"
)

const (
	// One request in hotSample is counted, in windows of hotWindow.
	hotSample = 256
	hotWindow = 10 * time.Second
	// hotCounters bounds the keys that are counted, and hotKeyBytes the part of each that is kept.
	hotCounters, hotKeyBytes = 256, 256
	// A key is named if it is among the first hotNamed, and was counted hotAtLeast times.
	hotNamed, hotAtLeast = 10, 4
)

// hotKeys finds the keys that a node is asked for most, by Misra and Gries's summary of a sample.
type hotKeys struct {
	mu     sync.Mutex
	counts map[string]int
	since  time.Duration
	last   []*seampb.HotKey
}

// note costs most groups of requests one random number.
func (h *hotKeys) note(reqs []arena.Request, now time.Duration) {
	for i := rand.IntN(hotSample); i < len(reqs); i += hotSample {
		// A feed asks for the first key of every range, and a step stands for many.
		if key := reqs[i].Key(); reqs[i].Read.GetChanges() == nil && reqs[i].Write.GetStep() == nil {
			h.count(string(key[:min(len(key), hotKeyBytes)]), now)
		}
	}
}

// NoteKeys takes each transaction that the node coordinates. It costs most of them one random number.
func (s *Server) NoteKeys(t *seampb.Txn) {
	const mostKeys = 16
	if rand.IntN(hotSample) != 0 {
		return
	}
	var seen []string
	for part := range t.Parts {
		if key := string(part.Key[:min(len(part.Key), hotKeyBytes)]); part.End == nil && !part.Computed && !slices.Contains(seen, key) {
			s.hot.count(key, time.Since(s.epoch))
			if seen = append(seen, key); len(seen) == mostKeys {
				return
			}
		}
	}
}

func (h *hotKeys) count(key string, now time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.turn(now); h.counts[key] > 0 || len(h.counts) < hotCounters {
		h.counts[key]++
		return
	}
	for other, n := range h.counts {
		if h.counts[other] = n - 1; n == 1 {
			delete(h.counts, other)
		}
	}
}

// turn ends the window if it is over. The caller holds mu.
func (h *hotKeys) turn(now time.Duration) {
	if h.counts != nil && now-h.since < hotWindow {
		return
	}
	h.last = nil
	for _, key := range slices.SortedFunc(maps.Keys(h.counts), func(a, b string) int { return cmp.Compare(h.counts[b], h.counts[a]) }) {
		if n := h.counts[key]; n >= hotAtLeast && len(h.last) < hotNamed {
			h.last = append(h.last, &seampb.HotKey{Key: []byte(key), Rate: float64(n*hotSample) / (now - h.since).Seconds()})
		}
	}
	h.counts, h.since = map[string]int{}, now
}

// get returns those of the last window, the hottest first.
func (h *hotKeys) get(now time.Duration) []*seampb.HotKey {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.turn(now)
	return h.last
}
