package oracle

import (
	"errors"
	"fmt"
	"math"
	"sort"
	"strings"

	"github.com/seamkv/seam/internal/testing/checker/precedence"
)

// A sighting is a current read: it claims that its keys were all as of its timestamp
// at one instant between its call and its answer.
type sighting struct {
	first, limit    int
	at              int64
	began, answered int64
	from            string
}

func (s sighting) String() string {
	return fmt.Sprintf("[%d %d] %s read keys %d to %d at %d", s.began, s.answered, s.from, s.first, s.limit-1, s.at)
}

// A version is a change to a key. It has no write if only a read has shown it.
type version struct {
	at    int64
	write *Write
}

func (v version) String() string {
	if v.write == nil {
		return fmt.Sprintf("an unanswered write applied at %d", v.at)
	}
	w := v.write
	return fmt.Sprintf("[%d %d] %s of %q applied at %d", w.began, w.answered, chain(w.write.Mutation), w.write.Key, v.at)
}

// checkOrder holds writes and current reads to real time, across keys. Timestamps
// order the versions of one key, but say nothing of the order of two keys' writes.
func (h *History) checkOrder() error {
	var g precedence.Graph[fmt.Stringer]
	stamps, ops := make([][]int64, len(h.keys)), make([][]precedence.Op, len(h.keys))
	for k := range h.keys {
		for i, v := range h.versions(k) {
			began, answered := int64(0), int64(math.MaxInt64)
			if v.write != nil {
				began, answered = v.write.began, v.write.answered
			}
			stamps[k], ops[k] = append(stamps[k], v.at), append(ops[k], g.Add(v, began, answered))
			if i > 0 {
				g.Order(ops[k][i-1], ops[k][i])
			}
		}
	}
	for _, s := range h.sightings {
		read := g.Add(s, s.began, s.answered)
		for k := s.first; k < s.limit; k++ {
			next := sort.Search(len(stamps[k]), func(i int) bool { return stamps[k][i] > s.at })
			if next > 0 {
				g.Order(ops[k][next-1], read)
			}
			if next < len(ops[k]) {
				g.Order(read, ops[k][next])
			}
		}
	}
	var lines []string
	for _, op := range g.Contradiction() {
		lines = append(lines, op.String())
	}
	if lines == nil {
		return nil
	}
	return errors.New("not linearizable: each of these must precede the next, and the last the first:\n  " + strings.Join(lines, "\n  "))
}

// versions returns the known changes to a key, oldest first.
func (h *History) versions(key int) (versions []version) {
	for _, p := range timeline(h.points[key]) {
		if p.from == "" || p.write != nil && changes(p.write.write.Mutation, p.reply) {
			versions = append(versions, version{p.at, p.write})
		}
	}
	return versions
}
