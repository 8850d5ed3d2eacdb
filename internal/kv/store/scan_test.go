package store

import (
	"strconv"
	"testing"

	"github.com/seamkv/seam/api/seampb"
)

// A scan is a few bytes to ask for, and a megabyte or a core's second to answer.
func TestFloodOfScansIsBounded(t *testing.T) {
	const flood = 2 * maxWaitingScans
	for name, c := range map[string]struct {
		then   func(*stepped)
		served int
	}{
		"served":  {(*stepped).runTasks, minScanSlots + maxWaitingScans},
		"overdue": {func(c *stepped) { c.now += scanTimeout; c.runTasks() }, minScanSlots},
		"closed":  {(*stepped).close, minScanSlots},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := newStepped(t)
			s, answered, served := cluster.stores[0], 0, 0
			scan := &seampb.Read{Mode: seampb.Read_AT, Shape: seampb.Read_SCAN, Timestamp: s.Replicas()[0].Closed}
			for range flood {
				s.Submit([]*seampb.Request{{Read: scan}}, responder(func(r *seampb.Response) {
					if answered++; r.Error == nil {
						served++
					}
				}))
			}
			if len(cluster.tasks) > minScanSlots {
				t.Errorf("%d scans run at once", len(cluster.tasks))
			}
			if c.then(cluster); answered != flood || served != c.served {
				t.Errorf("%d of %d were answered, and %d served; want %d served", answered, flood, served, c.served)
			}
		})
	}
}

type namedResponder struct {
	responder
	name string
}

func (r namedResponder) Caller() any { return r.name }

func TestScansOfOneCallerDoNotKeepAnotherWaiting(t *testing.T) {
	cluster := newStepped(t)
	s, answered, place := cluster.stores[0], 0, 0
	scan := &seampb.Read{Mode: seampb.Read_AT, Shape: seampb.Read_SCAN, Timestamp: s.Replicas()[0].Closed}
	for range 2 * maxWaitingScans {
		s.Submit([]*seampb.Request{{Read: scan}}, namedResponder{func(*seampb.Response) { answered++ }, "greedy"})
	}
	refused := answered
	if s.scans.pinned > maxPinnedScans {
		t.Errorf("the waiting scans have pinned %d views", s.scans.pinned)
	}
	s.Submit([]*seampb.Request{{Read: scan}}, namedResponder{func(r *seampb.Response) {
		if r.Error == nil {
			place = answered - refused
		}
	}, "modest"})
	if cluster.runTasks(); place == 0 || place > 2*minScanSlots || answered != 2*maxWaitingScans || s.scans.pinned != 0 {
		t.Errorf("the other caller was served after %d scans, of which %d were answered", place, answered)
	}
}

type certifiedResponder struct {
	namedResponder
	certificate string
}

func (r certifiedResponder) Certificate() any { return r.certificate }

func TestMoreStreamsBuyNoMoreScans(t *testing.T) {
	cluster := newStepped(t)
	s, served, place := cluster.stores[0], 0, 0
	scan := &seampb.Read{Mode: seampb.Read_AT, Shape: seampb.Read_SCAN, Timestamp: s.Replicas()[0].Closed}
	submit := func(certificate string, stream int, then func()) {
		s.Submit([]*seampb.Request{{Read: scan}}, certifiedResponder{namedResponder{func(r *seampb.Response) {
			if r.Error == nil {
				then()
			}
		}, strconv.Itoa(stream)}, certificate})
	}
	for stream := range 2 * maxWaitingScans {
		submit("greedy", stream, func() { served++ })
	}
	submit("modest", -1, func() { place = served })
	if cluster.runTasks(); place == 0 || place > 2*minScanSlots {
		t.Errorf("the other certificate was served after %d scans of %d", place, served)
	}
}
