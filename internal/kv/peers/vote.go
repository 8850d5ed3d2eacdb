package peers

import (
	"hash/fnv"
	"math"
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/wire"
)

// The cluster's time is a time that two machines have reached, each by its own clocks. So it is never
// later than a right clock, whatever one machine's wall clock and monotonic clock do.

const (
	// tolerance is how far the machine's own clock may be from the vote and still
	// be used. It hides the network's delay, which the peers' words include.
	tolerance = int64(200 * time.Millisecond)
	// Clocks that are more than jump apart disagree. One that moves so far at once is
	// doubted for doubtLasts.
	jump       = int64(time.Second)
	doubtLasts = 10 * time.Minute
)

// Site is where a store stands in its cluster. Its methods are called under the table's lock.
type Site interface {
	// Machine names the store's machine. A store without one counts as a machine of its own.
	Machine() string
	// Suffice reports whether some stores of that machine must go by their own clocks,
	// because they serve a range without any other machine, or there is none.
	Suffice(stores []uint64) bool
	// OnlyMachine reports whether the cluster is known to have no other.
	OnlyMachine() bool
}

// A word is what a store says of the time, at a reading of our monotonic clock.
type word struct {
	store, machine uint64
	// It came at heardAt, and was said no earlier than askedAt.
	heardAt, askedAt time.Duration
	// mono and wall are its two clocks. The wall clock is doubted if it has lately jumped.
	mono, wall int64
	doubted    bool
	// kept is the outcome of its last vote, carried forwards by its own monotonic clock.
	kept int64
	// now is its Now, which two machines have reached. settled is as in clock.
	now     int64
	settled bool
}

func wordOf(b *wire.Batch, now time.Duration) word {
	return word{
		store: b.From, machine: b.Machine, heardAt: now, askedAt: time.Duration(b.Echo),
		mono: b.Sent, wall: b.Wall, doubted: b.WallDoubted, kept: b.Wall + b.ClockKept, now: b.Wall + b.ClockNow, settled: b.ClockSettled,
	}
}

func (w word) putIn(b *wire.Batch) {
	b.Machine, b.Wall, b.WallDoubted = w.machine, w.wall, w.doubted
	b.ClockKept, b.ClockNow, b.ClockSettled = w.kept-w.wall, w.now-w.wall, w.settled
}

// reach is the latest time that its own clocks bear out.
func (w word) reach() int64 { return max(w.wall, w.kept) }

func machineID(name string) uint64 {
	if name == "" {
		return 0
	}
	h := fnv.New64a()
	h.Write([]byte(name))
	return h.Sum64()
}

func apart(a, b int64) int64 { return max(a-b, b-a) }

// electorate returns the words that count, with the store's own first, or nil if they are too few.
func electorate(own word, peers []*peer, site Site) []word {
	heard := slices.DeleteFunc(slices.Clone(peers), func(p *peer) bool {
		return p.health == Silent || own.heardAt-p.word.heardAt > wordLasts
	})
	// A machine that was wiped comes back as a new store, perhaps under another name, before its old one is
	// missed. So a store counts only once the others have been heard to outlive its arrival.
	outlived := time.Duration(math.MaxInt64)
	for _, p := range heard {
		outlived = min(outlived, max(p.adoptedAt, p.echo))
	}
	stores, ids, machines := []word{own}, []uint64{own.store}, []word{own}
	for _, p := range heard {
		if p.adoptedAt > outlived {
			continue
		}
		stores, ids = append(stores, p.word), append(ids, p.id)
		if !slices.ContainsFunc(machines, func(w word) bool { return w.machine != 0 && w.machine == p.word.machine }) {
			machines = append(machines, p.word)
		}
	}
	switch {
	case len(machines) > 1:
		return machines
	case site != nil && site.Suffice(ids):
		return stores
	}
	return nil
}

// A tally is the outcome of a vote.
type tally struct {
	// walls is the median of the wall clocks. Of two in the middle it is the later, as far as the other's reach.
	// If no two have ever agreed, it is the earliest.
	walls int64
	// kept is the median of the times that the machines have kept. Of two in the middle it is the earlier.
	kept int64
	// latest is the latest that the true time may be.
	latest int64
	// seconded is set if the store's own wall clock and another show the outcome, and vouched if any two do, or a settled one while no such is later.
	seconded, vouched bool
}

// count takes an electorate, and a time that two machines are known to have reached.
func count(words []word, known int64) tally {
	own := words[0]
	words = slices.Clone(words)
	for i := range words {
		w := &words[i]
		age := int64(own.heardAt - w.heardAt)
		w.wall, w.kept = w.wall+age, w.kept+age
		if w.kept < known-int64(Overrun) { // it has just started, or was paused
			w.kept = known
		}
		if lag := words[0].kept - w.kept; 0 < lag && lag <= seampb.ClockMargin { // or every vote would lose the network's delay
			w.kept += lag
		}
	}
	raw := sortedBy(words, func(w word) int64 { return w.wall })
	unanimous := len(raw) > 1 && raw[len(raw)-1]-raw[0] <= jump
	earlier, later, reaches := (len(words)-1)/2, len(words)/2, sortedBy(words, word.reach)
	for i, w := range words {
		if w.doubted && !unanimous { // several may be wrong alike
			words[i].wall = w.kept
		}
	}
	if !slices.ContainsFunc(words, func(w word) bool { return w.settled }) { // beside a settled clock, one that has jumped may still bear that out
		reaches = sortedBy(words, word.reach)
	}
	t := tally{
		walls:  min(sortedBy(words, func(w word) int64 { return w.wall })[later], reaches[earlier]),
		kept:   sortedBy(words, func(w word) int64 { return w.kept })[earlier],
		latest: raw[later],
	}
	agreeing := slices.DeleteFunc(slices.Clone(raw), func(wall int64) bool { return apart(wall, t.walls) > jump })
	if len(agreeing) < 2 && !slices.ContainsFunc(words, func(w word) bool { return w.settled }) {
		t.walls = min(t.walls, reaches[0])
	}
	if apart(own.wall, t.walls) <= tolerance {
		t.walls = own.wall
	}
	t.seconded = len(agreeing) > 1 && apart(own.wall, t.walls) <= jump
	shows := slices.ContainsFunc(words, func(w word) bool { return w.settled && apart(w.wall, t.walls) <= jump })
	passed := slices.ContainsFunc(words, func(w word) bool { return w.settled && w.wall > t.walls+jump })
	t.vouched = len(agreeing) > 1 || shows && !passed
	return t
}

func sortedBy(words []word, value func(word) int64) []int64 {
	values := make([]int64, len(words))
	for i, w := range words {
		values[i] = value(w)
	}
	slices.Sort(values)
	return values
}

// ShortOfVotes reports whether fewer than ClockPeers other machines answer, and will be watched for a while yet.
func (t *Table) ShortOfVotes() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	machines := []uint64{t.clock.machine}
	for _, p := range t.peers {
		if m := p.word.machine; p.health != Silent && p.watching(t.lastTick) && p.unasked < restAfter/3 && (m == 0 || !slices.Contains(machines, m)) {
			machines = append(machines, m)
		}
	}
	return len(machines) <= ClockPeers
}
