package sim

import (
	"context"
	"time"
)

// GatheringSeeds is added to a seed of any band, to have its stores free their dead values all the time (R64).
// That flushes the engine, so the other seeds do without: they must lose what is not flushed.
const GatheringSeeds = 500_000_000

const (
	gatherEvery   = 700 * time.Millisecond
	valuesEmptied = "gatherings that freed values"
)

// startGathering takes the place of a node's calls of Reclaim.
func (p *process) startGathering() {
	if p.c.config.Seed%(2*GatheringSeeds) < GatheringSeeds {
		return
	}
	p.after(gatherEvery, otherWork, func() {
		engine := p.store.Engine()
		before := engine.Metrics().ValueBytes
		_ = engine.Gather(context.Background()) // an error has failed the store, or told it of damage
		if engine.Metrics().ValueBytes < before {
			p.c.counts.note(valuesEmptied)
		}
		p.startGathering()
	})
}
