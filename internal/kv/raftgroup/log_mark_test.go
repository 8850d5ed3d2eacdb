package raftgroup

import (
	"math"
	"sync/atomic"
	"testing"

	"github.com/seamkv/seam/internal/kv/wire"
)

type oneMark struct{ atomic.Uint64 }

func (m *oneMark) NewMark() *atomic.Uint64 { return &m.Uint64 }
func (*oneMark) FreeMark(*atomic.Uint64)   {}

func (m *oneMark) FindMark(value uint64) *atomic.Uint64 {
	if m.Load() != value {
		return nil
	}
	return &m.Uint64
}

func TestRestartCommitsJustWhatThisIncarnationHadApplied(t *testing.T) {
	for incarnation, gained := range map[uint64]uint64{1: 2, 2: 0} {
		old, host := ofThree(t)
		old.env.Marks = new(oneMark)
		at := old.log.applied
		hear(old, &wire.Message{From: 2, Term: 5, Index: at.Index, LogTerm: at.Term, EntriesTerm: 5, Entries: [][]byte{nil, nil, nil}})
		host.sync(math.MaxInt)
		old.log.commit(at.Index + 2)
		for e, ok := old.Next(); ok; e, ok = old.Next() {
			old.Take(e)
		}

		g := &Group{}
		old.env.Incarnation = incarnation
		g.Init(old.env, host, host, old.clock, old.rangeID)
		g.config.SetState(old.config.state)
		if err := g.Load(at); err != nil || g.Committed() != at.Index+gained {
			t.Errorf("incarnation %d knows %d more entries to be committed (error: %v)", incarnation, g.Committed()-at.Index, err)
		}
	}
}
