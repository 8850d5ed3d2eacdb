package node

import (
	"math"
	"sync"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/cespare/xxhash/v2"
	"github.com/dustin/go-humanize"

	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/storage/synccounter"
)

// FitToMachine lowers node.memory to suit the machine's RAM and the limit of the process's container.
// The default of log.max-bytes follows it down.
func (c *Config) FitToMachine() { c.fitToMemory(memlimit.FromSystem, memlimit.FromCgroup) }

// fitToMemory leaves a quarter of the least limit for the kernel's buffers, which count against it too.
func (c *Config) fitToMemory(limits ...memlimit.Provider) {
	least := uint64(math.MaxInt64)
	for _, limit := range limits {
		if bytes, err := limit(); err == nil {
			least = min(least, bytes)
		}
	}
	if most := least / 4 * 3; uint64(c.Settings.NodeMemory) > most {
		c.Logger.Warn("lowered node.memory to three quarters of what the machine or container has",
			"from", humanize.IBytes(uint64(c.Settings.NodeMemory)), "to", humanize.IBytes(most))
		c.Settings.NodeMemory = int64(most)
	}
	// Each entry that is kept for a follower takes 16 bytes of memory, however small the node is.
	if _, given := settings.Lookup(c.Settings.Given(), "log.max-bytes"); !given {
		c.Settings.LogMaxBytes = min(c.Settings.LogMaxBytes, 2*c.Settings.NodeMemory)
	}
}

// kernel is the same for all the nodes on a machine, in whatever containers, or 0.
var kernel = sync.OnceValue(func() uint64 {
	if id := synccounter.BootID(); id != "" {
		return xxhash.Sum64String(id)
	}
	return 0
})
