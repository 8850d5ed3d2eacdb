package transactions

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

// A pretend cluster has a queue, and coordinators whose rounds take longer the more of them there are.
type pretend struct {
	nodes int
	// capacity is what so many coordinators carry each second.
	capacity func(width int) float64
	rnd      *rand.Rand

	first   spreader
	now     time.Duration
	waiting float64
}

func newPretend(seed uint64, nodes int, capacity func(int) float64) *pretend {
	return &pretend{nodes: nodes, capacity: capacity, rnd: rand.New(rand.NewPCG(seed, 0)), now: time.Minute}
}

func (p *pretend) width() int { return max(p.first.widthAt(p.now), 1) }

// offer runs a load for a while, with a share of the capacity. It returns the rates of those served and refused.
func (p *pretend) offer(rate float64, length time.Duration, health float64) (served, refused float64) {
	for end := p.now + length; p.now < end; {
		p.now += window
		width := p.width()
		most := p.capacity(width) * health * (0.9 + 0.2*p.rnd.Float64())
		p.waiting += rate * window.Seconds()
		done := min(p.waiting, most*window.Seconds())
		lost := max(p.waiting-done-2*most, 0)
		p.waiting -= done + lost
		served, refused = served+done, refused+lost
		round := min(0.01/max(1-rate/most, 0.1), window.Seconds())
		latency := time.Duration((2*round + p.waiting/most) * 1e9)
		for i := range width {
			each := uint64(done) / uint64(width)
			p.first.steer(p.now, &seampb.Tally{
				Coordinator: uint64(i), Took: int64(window), Transactions: each, Batches: uint64(window.Seconds() / round),
				Answered: each, Waited: int64(each) * int64(latency), Refused: uint64(lost) / uint64(width),
			}, 400, p.nodes)
		}
	}
	return served / length.Seconds(), refused / length.Seconds()
}

// bestAt is a cluster that gains by more coordinators up to some number, and then loses.
func bestAt(best int) func(int) float64 {
	return func(width int) float64 {
		if width <= best {
			return 20_000 * float64(1+width) / 2
		}
		return 20_000 * float64(1+best) / 2 * (0.4 + 0.6*float64(best)/float64(width))
	}
}

func eachCluster(t *testing.T, test func(p *pretend, peak float64) (wrong bool)) {
	for _, c := range []struct{ nodes, best int }{{3, 3}, {5, 5}, {18, 6}, {18, 18}, {54, 1}, {100, 3}, {100, 24}} {
		for seed := range uint64(20) {
			if p := newPretend(seed, c.nodes, bestAt(c.best)); test(p, p.capacity(c.best)) {
				t.Errorf("%+v, with seed %d, ended with %d coordinators", c, seed, p.width())
			}
		}
	}
}

func TestPastItsPeakAClusterServesAboutItsPeak(t *testing.T) {
	eachCluster(t, func(p *pretend, peak float64) bool {
		p.offer(2*peak, 10*time.Second, 1)
		served, _ := p.offer(2*peak, time.Minute, 1)
		return served < 0.9*peak || served < 0.94*p.capacity(1)
	})
}

func TestLoadIsCarriedAgainAfterABurstOrAFault(t *testing.T) {
	for _, c := range []struct{ times, health float64 }{{3, 1}, {1, 0.01}, {1, 0.3}} {
		eachCluster(t, func(p *pretend, peak float64) bool {
			load := 0.7 * peak
			p.offer(load, 30*time.Second, 1)
			p.offer(c.times*load, time.Duration(3+p.rnd.IntN(20))*time.Second, c.health)
			p.offer(load, 10*time.Second, 1)
			_, refused := p.offer(load, time.Minute, 1)
			return refused > 0
		})
	}
}

func TestOneCoordinatorHasALightLoad(t *testing.T) {
	eachCluster(t, func(p *pretend, peak float64) bool {
		p.offer(5000, 10*time.Second, 1)
		before := p.width()
		p.offer(peak, 10*time.Second, 1)
		p.offer(5000, 15*time.Second, 1)
		return before != 1 || p.width() != 1
	})
}

func TestNothingSpreadsForAStallNorAmongOneNode(t *testing.T) {
	calm, full := sample{rate: 20_000, batch: 399, latency: time.Second / 20}, sample{rate: 20_000, batch: 4000, latency: time.Second}
	var l ladder
	for i := range 30 {
		if l.take(time.Minute+time.Duration(i)*shortestSample, []sample{calm, calm, full}[i%3], 400, 3); l.level > 0 {
			t.Fatalf("it spreads at sample %d", i)
		}
	}
	alone := newPretend(1, 1, bestAt(1))
	if alone.offer(100_000, time.Minute, 1); alone.width() != 1 || alone.first.shares(alone.now) {
		t.Errorf("one node has %d coordinators, or shares its keys", alone.width())
	}
}

// Most keys are contended, so the one coordinator that has those sets the pace, and the others only add rounds.
func TestLoadThatGainsNothingBySpreadingMostlyHasOneCoordinator(t *testing.T) {
	p := newPretend(1, 18, func(width int) float64 { return 20_000 / (1 + float64(width-1)/10) })
	p.offer(40_000, time.Minute, 1)
	spread := 0
	for range 600 {
		if p.offer(40_000, window, 1); p.width() > 1 {
			spread++
		}
	}
	if spread > 60 {
		t.Errorf("it was spread in %d of 600 windows", spread)
	}
}

func TestNextInLineGoesOnWithAsManyCoordinators(t *testing.T) {
	var s spreader
	s.follow(time.Minute, 12)
	if s.steer(time.Minute+window, new(seampb.Tally), 400, 50); s.widthAt(time.Minute+window) != 12 || !s.shares(time.Minute+lasts) {
		t.Errorf("it has %d", s.width)
	}
	if s.steer(2*time.Minute, new(seampb.Tally), 400, 50); s.width != 1 || s.shares(2*time.Minute) {
		t.Errorf("after a rest it has %d", s.width)
	}
	s.follow(3*time.Minute, 12)
	if s.steer(3*time.Minute, new(seampb.Tally), 0, 50); s.width != 1 {
		t.Errorf("with spreading turned off it has %d", s.width)
	}
}

func TestNoMoreCoordinatorsAreTriedForABacklogOrASlowRange(t *testing.T) {
	for _, c := range []struct {
		sample
		latencyFactor float64
		climbs        bool
	}{
		{sample{rate: 20_000, batch: 1000}, 1, true}, {sample{rate: 20_000, batch: 1000, hindered: true}, 1, false}, {sample{rate: 20_000, batch: 1000}, 0.7, false},
		// Over long links.
		{sample{rate: 5000, batch: 1000}, 1, false}, {sample{rate: 5000, batch: 2000}, 1, true}, {sample{rate: 5000, batch: 1000, overloaded: true}, 1, true},
	} {
		var l ladder
		s := c.sample
		s.latency = 3 * time.Second
		for i := range 3 {
			l.take(time.Minute+time.Duration(i)*shortestSample, s, 400, 15)
			s.latency = time.Duration(float64(s.latency) * c.latencyFactor)
		}
		if l.level > 0 != c.climbs {
			t.Errorf("%+v: it is at level %d", c, l.level)
		}
	}
}

// One coordinator was measured during a fault, so three seem to gain, though they carry less.
func TestMeasureThatAFaultSpoiledIsTakenAgain(t *testing.T) {
	var l ladder
	now, run := time.Minute, func(rate float64) sample {
		return sample{rate: rate, batch: 2000, latency: 2 * time.Second, overloaded: true}
	}
	for ; l.level == 0; now += shortestSample {
		l.take(now, run(5000), 400, 3)
	}
	for end := now + 10*time.Second; now < end && l.level > 0; now += shortestSample {
		l.take(now, run(12_000), 400, 3)
	}
	if l.level != 0 {
		t.Error("three coordinators have refused transactions for 10 s, and one has not been tried")
	}
}
