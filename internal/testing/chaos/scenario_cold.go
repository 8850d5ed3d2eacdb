package chaos

import (
	"time"

	"github.com/seamkv/seam/internal/storage/pagecache"
)

// coldScript is a storm in which reads wait for the disk while their ranges split, merge and
// are replaced. The ledger has more accounts than the nodes' own caches hold.
func coldScript() Script {
	const duration = time.Minute
	settings := override(StormSettings, []string{"node.memory=64MiB", "range.max-bytes=1MiB", "range.min-bytes=256KiB"})
	demands := workloadDemands(int(duration.Seconds()))
	demands.Counters = map[string]int64{splits: 30, merges: 30, snapshots: 10}
	return cold(Script{nodes: 4, settings: settings, demands: demands, play: func(r *run) error {
		cfg := withArchival(r.ledgerOf(32), duration)
		cfg.Accounts, cfg.Skew, cfg.RequestIDs = 100_000, 0.5, true
		return r.duringLedger(cfg, func(*traffic) error {
			r.startWorkload()
			r.startReshaping()
			return r.dealNamed([]string{"kill", "flap", "pause", "wipe", "partition"}, duration)
		})
	}})
}

// cold keeps a script's files out of the page cache, so they must be on a real disk.
func cold(script Script) Script {
	script.demands.Counters[fetches] = 100
	play := script.play
	script.play = func(r *run) error {
		r.repeat(time.Second/20, func() { pagecache.Forget(r.cfg.Dir) })
		return play(r)
	}
	return script
}
