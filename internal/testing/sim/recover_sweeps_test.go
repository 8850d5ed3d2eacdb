//go:build !race

package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/ops/inquiry"
)

// Span deletes with undated IDs go on through the same disaster. Then each is repeated, just after a put in every lane.
// A put must stay wherever the first call's piece has outlived the recovery.
func TestRepeatedSpanDeletesSpareWhatWasPutSinceARecovery(t *testing.T) {
	t.Parallel()
	refused := 0
	for seed := range Seeds(1, *dividedSeeds/2) {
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
		d.lose(false)
		d.finish()
		for _, s := range sweeps {
			d.repeat(s)
			refused += s.refusals
		}
		if d.Close(); d.Err() != nil {
			t.Errorf("seed %d: %v", seed, d.Err())
		}
	}
	if t.Logf("%d were refused", refused); refused == 0 {
		t.Error("that is too few")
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
	call := d.newCall(new(seampb.Request), nil)
	w.Nonce, w.Born = 1+d.rnd.Uint64N(1<<60), d.Clock()
	call.Request.Write, call.deadline = w, d.now+time.Minute
	call.then = func(response *seampb.Response) {
		d.open--
		then(response)
	}
	call.attempt()
}

// sweep sends the pieces as the Go client does. What it returns fills as they are answered.
func (d *disaster) sweep(s *sweep) map[byte]int64 {
	pieces, start, end := map[byte]int64{}, []byte(s.lanes[:1]), []byte{s.lanes[len(s.lanes)-1] + 1}
	name := seampb.SweepName([]byte(s.id), start, end)
	var send func(id, key []byte, last *seampb.Sweep)
	send = func(id, key []byte, last *seampb.Sweep) {
		d.ask(&seampb.Write{Key: key, RequestId: id, Sweep: last, Mutation: &seampb.Mutation{Kind: seampb.Mutation_DELETE_SPAN, End: end}}, func(r *seampb.Response) {
			if r.Error != nil {
				if r.Error.GoodBirth != 0 || r.Error.Code == seampb.Error_UNKNOWN_OUTCOME {
					s.refusals++
				}
				return
			}
			for lane := key[0]; lane < end[0] && (len(r.Resume) == 0 || lane < r.Resume[0]); lane++ {
				pieces[lane] = r.Timestamp
			}
			if len(r.Resume) > 0 {
				send(fmt.Appendf(nil, "%s %s %d", s.id, key, r.Timestamp), slices.Clone(r.Resume), &seampb.Sweep{Name: name, Era: r.Sweep.GetEra(), Losses: r.Sweep.GetLosses()})
			}
		})
	}
	send([]byte(s.id), start, nil)
	return pieces
}

func (d *disaster) repeat(s *sweep) {
	await := func() { d.RunUntil(2*time.Minute, func() bool { return d.open == 0 }) }
	for _, lane := range []byte(s.lanes) {
		d.ask(&seampb.Write{Key: []byte{lane, '/'}, Mutation: &seampb.Mutation{Kind: seampb.Mutation_PUT}}, func(*seampb.Response) {})
	}
	d.reshape()
	await()
	d.sweep(s)
	await()
	versions, untouched := d.versions(), true
	for _, lane := range []byte(s.lanes) {
		at := s.pieces[lane]
		lost := slices.ContainsFunc(d.losses, func(l inquiry.Loss) bool { return l.Contains([]byte{lane}) && (at == 0 || at > l.Until()) })
		if untouched = untouched && !lost; at != 0 && !lost && versions[string(lane)+"/"] == 0 {
			d.Failf("the delete of %s has deleted %c again", s.lanes, lane)
		}
	}
	if untouched && s.refusals > 0 {
		d.Failf("the delete of %s is refused, though the recovery left it alone", s.lanes)
	}
}
