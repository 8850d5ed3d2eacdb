package chaos

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/internal/testing/checker"
)

// clockStorm is a storm in which the last node's clock is wrong by years, either way:
// it jumps, and it is wrong at start-up, beside one other node or two. Request IDs
// expire meanwhile, and no write may commit ahead of the true time.
func clockStorm() Script {
	const year, aheadAtMost = 8760 * time.Hour, 2 * time.Second
	settings := override(StormSettings, []string{"request.keep=45s"})
	return Script{nodes: 3, build: buildWithSkew, settings: settings, demands: workloadDemands(1), play: func(r *run) error {
		deck, err := deckOf("kill", "kill-all", "pause", "flap")
		if err != nil {
			return err
		}
		wrong := r.cluster.Node(2)
		for _, skew := range []time.Duration{3 * year, -3 * year} {
			set := func(s strike) error {
				s.note("set the clock of %v off by %v", wrong, skew)
				return setSkew(wrong, skew)
			}
			deck = append(deck, fault{"clock-jump", false, func(s strike) error { return errors.Join(set(s), s.wait()) }})
			deck = append(deck, fault{"clock-at-start", false, func(s strike) error {
				other := s.IntN(2)
				s.kill(s.nodes...)
				return errors.Join(set(s), s.start(wrong, r.cluster.Node(other)), s.wait(), s.wait(), s.start(r.cluster.Node(1-other)))
			}})
		}
		r.startWorkload()
		r.startReshaping()
		var furthest atomic.Int64
		puts := 0
		r.repeat(time.Second/10, func() {
			puts++
			op := r.do(r.ctx, r.anyAPI(puts), requestTimeout, checker.Op{Client: 800, Kind: checker.Put, Key: r.bulkKey(puts), Value: r.newLabel(0)})
			furthest.Store(max(furthest.Load(), op.TS-time.Now().UnixNano()))
		})
		if err := r.deal(deck, 2*time.Minute); err != nil {
			return err
		}
		if ahead := time.Duration(furthest.Load()); ahead > aheadAtMost {
			return fmt.Errorf("a write committed %v ahead of the true time", ahead)
		}
		return nil
	}}
}

const hour = time.Hour

var (
	// The cluster's clock stays where it is while one machine's does.
	someClocks = [][3]time.Duration{{hour}, {}, {0, -hour}, {hour, -hour}, {}, {-hour, -hour}, {}, {hour, hour}, {}}
	allClocks  = [][3]time.Duration{{-hour, -hour, -hour}, {}, {hour, hour, hour}, {}}
)

// clockScript also requires that the jumps refuse hardly a follower read.
func clockScript(jumps [][3]time.Duration) Script {
	settings := []string{"range.merge-after=2s", "range.min-bytes=8KiB"}
	return Script{nodes: 3, direct: true, build: buildWithSkew, settings: settings, demands: workloadDemands(1), play: func(r *run) error {
		var played *traffic
		err := r.underLedger(withArchival(r.ledgerOf(30), 2*time.Minute), func(t *traffic) error {
			played = t
			r.startWorkload()
			for _, skews := range jumps {
				began := r.now()
				err := inParallel(len(skews), 1, func(i int) error { return setSkew(r.cluster.Node(i), skews[i]) })
				if err := errors.Join(err, sleep(r.ctx, 6*time.Second), r.seesSkews(skews)); err != nil {
					return err
				}
				r.measure("clocks off by %v: %s", skews, t.since(began))
			}
			return nil
		})
		if err != nil {
			return err
		}
		return expect(played.report.FollowerReadsAnswered >= 0.99, "more than 1%% of the follower reads were refused")
	}}
}

// seesSkews makes sure that the fault is real, by the dates on the nodes' HTTP responses.
func (r *run) seesSkews(skews [3]time.Duration) error {
	return inParallel(len(skews), 1, func(i int) error {
		ctx, cancel := context.WithTimeout(r.ctx, settleLimit)
		defer cancel()
		date, err := r.meters[i].date(ctx)
		return errors.Join(err, expect((time.Until(date)-skews[i]).Abs() < time.Minute, "node %d says that it is %v", i+1, date))
	})
}
