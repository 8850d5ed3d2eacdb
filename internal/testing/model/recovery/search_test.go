package recovery

import (
	"fmt"
	"hash/maphash"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"unsafe"
)

// result is what a search found. The schedule follows the scenario's opening.
type result struct {
	states   int
	broken   violation
	schedule []move
}

func (s *state) bytes() []byte { return unsafe.Slice((*byte)(unsafe.Pointer(s)), unsafe.Sizeof(*s)) }

var hashSeed = maphash.MakeSeed()

// fingerprint is never 0. Among 100 million states, two share one with odds of 1 in 2,000.
func (s *state) fingerprint() uint64 { return maphash.Bytes(hashSeed, s.bytes()) | 1 }

// play makes the moves of a schedule, as printed, up to the first that is impossible.
func (m *model) play(s state, schedule []string) (state, error) {
	var list moveList
	for _, text := range schedule {
		m.moves(&s, &list)
		i := slices.IndexFunc(list, func(mv move) bool { return m.format(mv) == text })
		before := s
		if i < 0 || !m.step(&s, list[i]) {
			return before, fmt.Errorf("impossible move: %s", text)
		}
	}
	return s, nil
}

func (m *model) formatAll(schedule []move) (texts []string) {
	for _, mv := range schedule {
		texts = append(texts, m.format(mv))
	}
	return texts
}

func (m *model) report(res result) string {
	return fmt.Sprintf("%v, in %d states:\n%s", res.broken, res.states, strings.Join(slices.Concat(m.opening, m.formatAll(res.schedule)), "; "))
}

// trail is a state in a breadth-first search, kept as the moves that lead to it.
type trail struct {
	parent *trail
	move   move
}

func (t *trail) schedule() (moves []move) {
	for ; t.parent != nil; t = t.parent {
		moves = append(moves, t.move)
	}
	slices.Reverse(moves)
	return moves
}

// replayer rebuilds states from trails. Neighbors in a level share most of theirs.
type replayer struct {
	trails []*trail
	states []state
}

func (p *replayer) state(m *model, t *trail, depth int) *state {
	if p.trails[depth] != t {
		p.trails[depth], p.states[depth] = t, *p.state(m, t.parent, depth-1)
		m.step(&p.states[depth], t.move)
	}
	return &p.states[depth]
}

// visited is a set of fingerprints that several threads share.
type visited [256]struct {
	sync.Mutex
	keys map[uint64]struct{}
}

func (v *visited) add(key uint64) bool {
	shard := &v[key>>56]
	shard.Lock()
	defer shard.Unlock()
	if shard.keys == nil {
		shard.keys = map[uint64]struct{}{}
	}
	before := len(shard.keys)
	shard.keys[key] = struct{}{}
	return len(shard.keys) > before
}

func inParallel(work func()) {
	var wg sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		wg.Go(work)
	}
	wg.Wait()
}

// exhaust visits every state breadth first, so the schedule that it finds is a shortest one.
func (m *model) exhaust(start state) (res result) {
	const share = 256
	root, seen := new(trail), new(visited)
	seen.add(start.fingerprint())
	res.broken = m.judge(&start)
	var found atomic.Pointer[result]
	for depth, level := 0, []*trail{root}; len(level) > 0 && res.broken == none; depth++ {
		if res.states += len(level); res.states > *maxStates {
			break
		}
		next := make([][]*trail, (len(level)+share-1)/share)
		var taken atomic.Int64
		inParallel(func() {
			p := replayer{make([]*trail, depth+1), make([]state, depth+1)}
			p.trails[0], p.states[0] = root, start
			var list moveList
			var t state
			for i := int(taken.Add(1)) - 1; i < len(next) && found.Load() == nil; i = int(taken.Add(1)) - 1 {
				for _, from := range level[i*share : min((i+1)*share, len(level))] {
					s := p.state(m, from, depth)
					m.moves(s, &list)
					for _, mv := range list {
						if t = *s; !m.step(&t, mv) || !seen.add(t.fingerprint()) {
							continue
						}
						to := &trail{from, mv}
						next[i] = append(next[i], to)
						if v := m.judge(&t); v != none {
							found.CompareAndSwap(nil, &result{res.states, v, to.schedule()})
						}
					}
				}
			}
		})
		if bad := found.Load(); bad != nil {
			return *bad
		}
		level = slices.Concat(next...)
	}
	return res
}

// wander takes numbered random walks, for bounds that no search could exhaust.
func (m *model) wander(start state, walks int) result {
	var begun, steps atomic.Int64
	var found atomic.Pointer[result]
	inParallel(func() {
		for n := begun.Add(1); n <= int64(walks) && found.Load() == nil; n = begun.Add(1) {
			schedule, v := m.walk(start, rand.New(rand.NewPCG(uint64(n), 0)))
			if steps.Add(int64(len(schedule))); v != none {
				found.CompareAndSwap(nil, &result{int(steps.Load()), v, m.shrink(start, schedule, v)})
			}
		}
	})
	if bad := found.Load(); bad != nil {
		return *bad
	}
	return result{states: int(steps.Load())}
}

// walk has its own taste in moves, and now and then cuts the network in two anew.
func (m *model) walk(s state, random *rand.Rand) (schedule []move, v violation) {
	var taste [ops]float64
	for o := range ops {
		if taste[o] = float64(int(1) << random.IntN(4)); o == opCampaign || o >= opDeliver {
			taste[o] /= 40
		}
	}
	var list moveList
	var side set
	for period, tries := 8<<random.IntN(4), 0; tries < 600 && v == none; tries++ {
		if tries%period == 0 {
			side = set(random.Uint32() & random.Uint32())
		}
		m.moves(&s, &list)
		var choice move
		total := 0.0
		for _, mv := range list {
			w := taste[mv.op]
			switch mv.op {
			case opAskVote, opAppend, opSnapshot, opHeartbeat, opLearn, opCollect:
				if side.has(mv.n) != side.has(mv.k) {
					w /= 300
				}
				if mv.variant != plain {
					w /= 20
				}
			}
			if total += w; random.Float64()*total < w {
				choice = mv
			}
		}
		if t := s; total > 0 && m.step(&t, choice) && t != s {
			s, schedule = t, append(schedule, choice)
			v = m.judge(&s)
		}
	}
	return schedule, v
}

// shrink drops the moves that a schedule can do without.
func (m *model) shrink(start state, schedule []move, want violation) []move {
	for i := range slices.Backward(schedule) {
		shorter := slices.Delete(slices.Clone(schedule), i, i+1)
		if s, err := m.play(start, m.formatAll(shorter)); err == nil && m.judge(&s) == want {
			return m.shrink(start, shorter, want)
		}
	}
	return schedule
}
