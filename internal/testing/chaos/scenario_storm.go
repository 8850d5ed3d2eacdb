package chaos

import (
	"fmt"
	"sync"
	"time"

	"github.com/seamkv/seam/internal/testing/checker"
)

// These are storms whose clients do what the usual workload never does.

// wideScript scans and counts all the lanes at once. At full size there are so many
// nodes that clients have such reads relayed.
func wideScript(full bool) Script {
	duration := sized(full, 2*time.Minute, 0)
	names := sized(full, []string{"kill", "flap", "stop", "pause", "pause-majority", "wipe", "partition", "mute", "deafen", "delay"}, []string{"pause"})
	demands, least := workloadDemands(1), sized(full, 50, 1)
	demands.Successes["go scan-counted"], demands.Successes["etcd scan-counted"] = least, least
	demands.Counters = map[string]int64{splits: sized[int64](full, 200, 1)}
	settings := override(StormSettings, []string{"range.max-bytes=8KiB", "range.min-bytes=2KiB"})
	return Script{nodes: sized(full, 27, 3), settings: settings, demands: demands, play: func(r *run) error {
		deck, err := deckOf(names...)
		if err != nil {
			return err
		}
		r.startWorkload()
		r.startReshaping()
		for i := range 4 {
			caller := i
			r.repeat(time.Second/2, func() {
				op := checker.Op{Client: 800 + i, Kind: checker.Scan, Key: r.laneKey(0, "", 0), End: r.laneKey(lanes, "", 0), Counted: true}
				r.do(r.ctx, r.anyAPI(caller), 2*patience, op)
				caller += 2
			})
		}
		r.repeat(time.Second/2, func() { // only snapshot scans are relayed from first to last
			op := checker.Op{Client: 804, Kind: checker.Scan, Key: r.laneKey(0, "", 0), End: r.laneKey(lanes, "", 0), Counted: true, Snapshot: true}
			r.do(r.ctx, r.goClients[0], 2*patience, op)
		})
		return r.deal(deck, duration)
	}}
}

// largeValuesScript sends bursts in which a few bytes of writes make each replica
// look at megabytes. An entry is then cut short, and if one replica cut it elsewhere,
// perhaps after a restart or a snapshot, it would differ in the small keys.
func largeValuesScript(full bool) Script {
	const large, small, valueBytes = 2, 8, 1_000_000
	duration := sized(full, time.Minute, 0)
	names := sized(full, []string{"kill", "kill-all", "flap", "pause", "wipe", "restore", "partition"}, []string{"kill", "wipe"})
	demands := checker.Demands{Successes: map[string]int{"go put": sized(full, 500, 20)}, Counters: map[string]int64{snapshots: 1}}
	settings := []string{"log.max-entries=16", "history.keep=" + historyKeep.String(), "node.dead-after=5s"}
	return Script{nodes: 3, settings: settings, demands: demands, play: func(r *run) error {
		deck, err := deckOf(names...)
		if err != nil {
			return err
		}
		rng := r.random(1)
		r.repeat(time.Second/4, func() {
			var burst sync.WaitGroup
			for i := range 3 * small {
				op := checker.Op{Client: 800 + i, Kind: checker.Create, Key: r.bulkKey(rng.IntN(large)), Value: r.newLabel(0)}
				switch {
				case i == 0:
					op.Kind, op.Value = checker.Put, r.newLabel(valueBytes-rng.IntN(valueBytes/2))
				case i%3 == 1:
					op.Kind, op.Key = checker.Put, fmt.Sprint(op.Key, "/", i/3)
				}
				burst.Go(func() { r.do(r.ctx, r.goClients[0], patience, op) })
			}
			burst.Wait()
			for i, via := range r.etcd {
				op := checker.Op{Client: 900 + i, Kind: checker.Scan, Key: r.bulkKey(0), End: r.bulkKey(large), Recent: true}
				r.background.Go(func() { r.do(r.ctx, via, patience, op) })
			}
		})
		return r.deal(deck, duration)
	}}
}
