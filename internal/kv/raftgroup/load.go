package raftgroup

import (
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/raftlog"
)

// Create begins the log of an uninitialized replica.
func (g *Group) Create(id uint64, intro *wire.Introduction) {
	g.id = id
	g.log.create(raftlog.Meta{Replica: id, Start: intro.Start, Generation: intro.Generation})
}

// LoadUninitialized takes up the log of a replica that has no state.
func (g *Group) LoadUninitialized() error {
	err := g.log.loadEmpty()
	g.id = g.log.meta.Replica
	return err
}

// Load takes up the log after the replica's durable state, which is the authority (R18).
// It finds the changes in the log's tail, and with them R9's pins.
func (g *Group) Load(applied rangestate.Position) error {
	if err := g.log.load(g.config.desc(), applied); err != nil {
		return err
	}
	g.id = g.log.meta.Replica
	g.config.noteReloaded()
	return g.log.visitUnapplied(func(at rangestate.Position, entry []byte) bool {
		g.heed(g.log.noteAppended(at.Index, at.Term, [][]byte{entry}))
		return true
	})
}
