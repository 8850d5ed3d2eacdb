package txn

import (
	"maps"

	"github.com/seamkv/seam/api/seampb"
)

// Heard has the incarnation in which each store was last heard of. It is never changed in place.
//
// A coordinator takes it before it asks for votes or a decision, and names it when it passes those on. A store that is
// still in that incarnation has not been restored meanwhile (R30). An entry that is old or missing costs only a retry.
type Heard map[uint64]uint64

// With returns a copy in which some entries are replaced.
func (h Heard) With(news Heard) Heard {
	next := make(Heard, len(h))
	maps.Copy(next, h)
	maps.Copy(next, news)
	return next
}

// Hearer is a Cluster that keeps track of the stores' incarnations.
type Hearer interface {
	Passer
	Heard() Heard
}

func heardBy(c Cluster) Heard {
	if h, ok := c.(Hearer); ok {
		return h.Heard()
	}
	return nil
}

func pass(s Sender, w *seampb.Write, heard Heard, then func(*seampb.Response, error)) {
	if p, ok := s.(Passer); ok {
		p.Pass(w, heard, then)
	} else {
		s.Send(w, then)
	}
}

// passing is a Sender whose steps all pass on what was said after the same moment.
type passing struct {
	caller Passer
	heard  Heard
}

func (p passing) Send(w *seampb.Write, then func(*seampb.Response, error)) {
	p.caller.Pass(w, p.heard, then)
}
