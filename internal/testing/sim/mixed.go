package sim

import (
	"time"

	"github.com/seamkv/seam/internal/base/version"
	"github.com/seamkv/seam/internal/cluster/placement"
)

// FirstMixedSeed and the billion seeds after it combine the faults that the other bands keep apart.
const FirstMixedSeed = 6_000_000_000

// FirstRushSeed and the billion seeds after it have stores that pace their idle ranges as if they had 25,000 replicas more.
const FirstRushSeed = 84_000_000_000

// FirstOldestSeed and the seeds after it repeat the bands at the oldest cluster version. Those before it are at the newest.
const FirstOldestSeed = 100_000_000_000

// A mix is what a seed plays, besides an ordinary storm.
type mix struct {
	transactions, damage, mistakes, clock, cold, pins, policies, backup, feeds, floors, queues, spread, farewells, regions, expiry, rush bool
	// endures has a bad disk go on being damaged during a lasting fault.
	endures bool
}

var mixes = []mix{
	{transactions: true, damage: true},
	{transactions: true, mistakes: true},
	{damage: true, clock: true},
	{damage: true, endures: true},
	{transactions: true, damage: true, clock: true, cold: true, endures: true},
	{transactions: true, mistakes: true, clock: true, cold: true},
}

// mixOf says what a seed's band has it play.
func mixOf(seed uint64) mix {
	switch seed %= FirstOldestSeed; {
	case seed/1e9 == FirstMixedSeed/1e9:
		return mixes[seed%uint64(len(mixes))]
	case seed/1e9 == FirstPinSeed/1e9:
		return mix{pins: true, transactions: seed%2 == 1}
	case seed/1e9 == FirstPolicySeed/1e9:
		return policyMixes[seed%uint64(len(policyMixes))]
	case seed/1e9 == FirstBackupSeed/1e9:
		return mix{backup: true, transactions: seed%4 != 0, cold: seed%5 == 4}
	case seed/1e9 == FirstFeedSeed/1e9:
		return mix{feeds: true, transactions: seed%4 != 0, cold: seed%5 == 4, clock: seed%7 == 6}
	case seed/1e9 == FirstIdleSeed/1e9:
		return mix{feeds: true, floors: true, transactions: seed%2 != 0, cold: seed%5 == 4, clock: seed%7 == 6}
	case seed/1e9 == FirstQueueSeed/1e9:
		return mix{transactions: true, queues: true, cold: seed%5 == 4}
	case seed/1e9 == FirstSpreadSeed/1e9:
		return spreadMixes[seed%uint64(len(spreadMixes))]
	case seed/1e9 == FirstFarewellSeed/1e9:
		return farewellMixes[seed%uint64(len(farewellMixes))]
	case seed/1e9 == FirstRegionSeed/1e9:
		return regionMixes[seed%uint64(len(regionMixes))]
	case seed/1e9 == FirstExpirySeed/1e9:
		return mix{expiry: true, clock: seed%4 != 0, transactions: seed%3 == 0}
	case seed/1e9 == FirstRushSeed/1e9:
		return mix{rush: true, transactions: seed%3 == 0, feeds: seed%4 < 2, floors: seed%4 == 0}
	case damages(seed):
		return mix{damage: true}
	case seed >= FirstMistakeSeed && !runsCold(seed) && !transacts(seed):
		return mix{mistakes: true}
	}
	return mix{transactions: transacts(seed), clock: seed%4 == 3, cold: runsCold(seed) || transacts(seed) && seed%5 == 4}
}

// configure changes a random configuration.
func (m mix) configure(config Config) Config {
	config.Transactions, config.Damage, config.Mistakes = m.transactions, m.damage, m.mistakes
	if config.Pins = m.pins || m.backup; m.damage || m.mistakes || config.Pins {
		// One bad disk must not be a majority. Only news from outside can stop
		// an old copy of a sole voter, and here none is handed out.
		config.Nodes = max(config.Nodes, placement.Replication)
	}
	if config.Seed >= FirstOldestSeed {
		config.Build = version.Oldest
	}
	config.Spread = m.spread
	if config.Seed%FirstOldestSeed/1e9 == FirstMixedSeed/1e9 { // whose remainder has picked the mix
		config.ReconcileShare = time.Duration(config.Seed/uint64(len(mixes))%2) * time.Second
	}
	if config.Queues = m.queues; m.queues {
		config.Pace.Link.Usual *= time.Duration(1 + config.Seed%3*2)
	}
	if config.Farewells = m.farewells; m.farewells && config.Seed%4 != 0 { // most have enough nodes for three keepers
		config.Nodes = max(config.Nodes, 4)
	}
	if config.Expiry = m.expiry; m.expiry { // a lone machine has no second clock
		config.Nodes = max(config.Nodes, placement.Replication)
	}
	if m.rush {
		config.FeignedReplicas = 25_000
	}
	if m.policies {
		config = withPolicies(config)
	}
	if m.regions {
		config = withRegions(config)
	}
	if m.clock {
		config = withWrongClock(config)
	}
	if m.cold {
		config = withColdReads(config)
	}
	return config
}
