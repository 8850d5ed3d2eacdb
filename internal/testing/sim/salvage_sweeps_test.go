//go:build !race

package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/salvage"
)

// Span deletes with undated IDs go on through the same disaster. Then each is repeated, just after a put in every lane.
// A put must stay wherever the first call's piece has outlived the salvage.
func TestRepeatedSpanDeletesSpareWhatWasPutSinceASalvage(t *testing.T) {
	t.Parallel()
	const refused = "span deletes refused"
	counts := eachSalvageSeed(t, *salvageSeeds/2, func(seed uint64) *Cluster {
		d := newDisaster(seed)
		var sweeps []*sweep
		d.work = func() {
			if d.chance(0.1) {
				from := d.rnd.IntN(len(lanes) - 1)
				s := &sweep{id: fmt.Sprint(len(sweeps)), lanes: lanes[from : from+2+d.rnd.IntN(len(lanes)-1-from)]}
				sweeps = append(sweeps, s)
				s.pieces = d.sweep(s)
			}
		}
		d.spread()
		d.lose(false, false)
		d.finish()
		for _, s := range sweeps {
			if d.repeat(s); s.refusals > 0 {
				d.counts.note(refused)
			}
		}
		return d.Cluster
	})
	if counts.Stores[refused] == 0 {
		t.Error("none was refused")
	}
}

// A sweep deletes some lanes.
type sweep struct {
	id, lanes string
	// pieces has the time at which the first call deleted each lane.
	pieces   map[byte]int64
	refusals int
}

// ask sends a write behind the oracle's back.
func (d *disaster) ask(w *seampb.Write, then func(*seampb.Response)) {
	d.open++
	d.unjudged(&seampb.Request{Write: w}, time.Minute, func(response *seampb.Response) {
		d.open--
		then(response)
	})
}

// sweep sends the pieces as the Go client does. What it returns fills as they are answered.
func (d *disaster) sweep(s *sweep) map[byte]int64 {
	pieces, start, end := map[byte]int64{}, []byte(s.lanes[:1]), []byte{s.lanes[len(s.lanes)-1] + 1}
	var send func(id, key []byte)
	send = func(id, key []byte) {
		d.ask(&seampb.Write{Key: key, RequestId: id, Mutation: &seampb.Mutation{Kind: seampb.Mutation_DELETE_SPAN, End: end}}, func(r *seampb.Response) {
			if r.Error != nil {
				if r.Error.GoodBirth != 0 || r.Error.Code == seampb.Error_FORGOTTEN || r.Error.Code == seampb.Error_UNKNOWN_OUTCOME {
					s.refusals++
				}
				return
			}
			for lane := key[0]; lane < end[0] && (len(r.Resume) == 0 || lane < r.Resume[0]); lane++ {
				pieces[lane] = r.Timestamp
			}
			if len(r.Resume) > 0 {
				send(fmt.Appendf(nil, "%s %s %d", s.id, key, r.Timestamp), slices.Clone(r.Resume))
			}
		})
	}
	send([]byte(s.id), start)
	return pieces
}

func (d *disaster) repeat(s *sweep) {
	await := func() { d.RunUntil(2*time.Minute, func() bool { return d.open == 0 }) }
	for _, lane := range []byte(s.lanes) {
		d.ask(&seampb.Write{Key: []byte{lane, '/'}, Mutation: &seampb.Mutation{Kind: seampb.Mutation_PUT}}, func(*seampb.Response) {})
	}
	d.reshape()
	await()
	s.refusals = 0
	d.sweep(s)
	await()
	items, untouched := d.items(), true
	for _, lane := range []byte(s.lanes) {
		at := s.pieces[lane]
		lost := d.mayLack(string(lane), at, salvage.Support_SOUND)
		if untouched = untouched && !lost; at != 0 && !lost && items[string(lane)+"/"] == nil {
			d.Failf("the delete of %s has deleted %c again", s.lanes, lane)
		}
	}
	if untouched && s.refusals > 0 {
		d.Failf("the delete of %s is refused, though the salvage left it alone", s.lanes)
	}
}
