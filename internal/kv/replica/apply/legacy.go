package apply

import (
	"time"

	"github.com/seamkv/seam/internal/kv/legacy"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// Convert does what an applied change asks of a range that an older version wrote, if anything.
// The batch must have no writes of this machine's, and commit is called when it has grown large.
func (m *Machine) Convert(engine *mvcc.Engine, b *mvcc.Batch, commit func() error, c *wire.Convert, now time.Duration) error {
	if c == nil || m.State.Legacy == nil || m.State.Frozen != nil {
		return nil
	}
	view, err := engine.Pin(m.span, m.Data.Tombstones)
	if err != nil {
		return err
	}
	defer view.Close()
	err = m.takeLegacy(legacy.Convert(b, commit, view, &m.Data, m.State, c))
	m.Data.Locks = m.Data.Locks.Arrived(now)
	return err
}

// ConvertClone is Convert for a Clone, frozen or not, whose batch is never committed.
func (m *Machine) ConvertClone(b *mvcc.Batch, c *wire.Convert) error {
	if c == nil || m.State.Legacy == nil {
		return nil
	}
	view, err := b.Pin(m.span, m.Data.Tombstones)
	if err != nil {
		return err
	}
	defer view.Close()
	return m.takeLegacy(legacy.Convert(b, func() error { return nil }, view, &m.Data, m.State, c))
}

func (m *Machine) applyLegacy(b *mvcc.Batch, e *Entry) error {
	return m.takeLegacy(legacy.Apply(b, &m.Data, m.State, e.Encoded))
}

func (m *Machine) takeLegacy(next rangestate.State, err error) error {
	if err == nil {
		m.setState(next)
	}
	return err
}
