package system

import (
	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/wire"
)

// StandbyKey is polled for too.
const StandbyKey = "standby"

// SwapStandby returns the put that replaces the record, or nil if there is no need or it has left the point of was.
func (c *Copy) SwapStandby(was, next *seampb.Standby) *seampb.SystemUpdate_Put {
	if next == nil || !c.Standby.At(was) || c.Standby.EqualVT(next) {
		return nil
	}
	return c.Records.Replace(StandbyKey, wire.Encode(next))
}
