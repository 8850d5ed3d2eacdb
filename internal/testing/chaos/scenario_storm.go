package chaos

import (
	"fmt"
	"sync"
	"sync/atomic"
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
		r.startWorkload()
		r.startReshaping()
		for i := range 4 {
			caller := i
			r.repeat(time.Second/2, func() {
				op := checker.Op{Client: 800 + i, Kind: checker.Scan, Key: r.laneKey(0, "", 0), End: r.laneKey(lanes, "", 0), Counted: true}
				r.do(r.ctx, r.anyAPI(caller), 2*requestTimeout, op)
				caller += 2
			})
		}
		r.repeat(time.Second/2, func() { // only snapshot scans are relayed from first to last
			op := checker.Op{Client: 804, Kind: checker.Scan, Key: r.laneKey(0, "", 0), End: r.laneKey(lanes, "", 0), Counted: true, Snapshot: true}
			r.do(r.ctx, r.goClients[0], 2*requestTimeout, op)
		})
		if err := r.dealNamed(names, duration); err != nil || full {
			return err
		}
		// The one fault may have lasted for all of each caller's only scan. These have none, and must be answered under the load.
		return inParallel(2, 2, func(i int) error {
			op := checker.Op{Client: 805 + i, Kind: checker.Scan, Key: r.laneKey(0, "", 0), End: r.laneKey(lanes, "", 0), Counted: true, Required: true}
			began := r.now()
			r.do(r.ctx, r.anyAPI(i), progressLimit, op)
			r.note("a count of all the lanes took %v", rounded(r.now()-began))
			return nil
		})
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
				burst.Go(func() { r.do(r.ctx, r.goClients[0], requestTimeout, op) })
			}
			burst.Wait()
			for i, via := range r.etcd {
				op := checker.Op{Client: 900 + i, Kind: checker.Scan, Key: r.bulkKey(0), End: r.bulkKey(large), Recent: true}
				r.background.Go(func() { r.do(r.ctx, via, requestTimeout, op) })
			}
		})
		return r.dealNamed(names, duration)
	}}
}

// datedScript repeats adds with dated request IDs, from any client, until long after
// the IDs are forgotten. A repeat may get the first answer or none, and must change nothing.
func datedScript(full bool) Script {
	const counters, addsEach = 8, 10
	duration := sized(full, time.Minute, 15*time.Second)
	names := sized(full, []string{"kill", "kill-all", "reboot-all", "pause", "wipe", "restore", "partition"}, []string{"kill", "pause"})
	settings := override(StormSettings, []string{"request.keep=2s", "history.keep=2s"})
	demands := checker.Demands{Successes: map[string]int{"go add": sized(full, 500, 50)}}
	return Script{nodes: 3, settings: settings, demands: demands, play: func(r *run) error {
		var forgotten atomic.Int64
		for caller := range counters {
			rng := r.random(uint64(800 + caller))
			var answered []checker.Op
			made := 0
			r.repeat(time.Second/10, func() {
				via := r.goClients[rng.IntN(len(r.goClients))]
				op := checker.Op{Client: 800 + caller, Kind: checker.Add, Key: r.bulkKey(made/addsEach*counters + caller), Delta: rng.Int64N(1 << 50)}
				op.RequestID, op.Date = fmt.Sprint("dated-", r.serial.Add(1)), via.Now()
				if made++; r.do(r.ctx, via, requestTimeout, op).Outcome == checker.OK {
					answered = append(answered, op)
				}
				if len(answered) == 0 {
					return
				}
				// An unknown outcome that comes before the caller gives up is the cluster's word.
				again := r.do(r.ctx, via, requestTimeout, answered[rng.IntN(len(answered))])
				if again.Outcome == checker.Unknown && again.Return-again.Call < requestTimeout/2 {
					forgotten.Add(1)
				}
			})
		}
		if err := r.dealNamed(names, duration); err != nil {
			return err
		}
		r.measure("%d repeats came after their IDs were forgotten", forgotten.Load())
		return expect(!full || forgotten.Load() > 0, "no ID was forgotten, so nothing was shown")
	}}
}
