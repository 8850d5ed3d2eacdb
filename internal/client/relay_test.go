package client

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
)

// relaying returns a cluster that is large enough for relays, with a range for each key.
func relaying(t *testing.T) *fake {
	f := newFake(t, 4*relayAbove).fill(1)
	f.relay.Store(f.client(Config{}))
	return f
}

func TestWideCountMeetsFewNodes(t *testing.T) {
	t.Run("snapshot", func(t *testing.T) { countMeetsFewNodes(t, Snapshot()) })
	t.Run("current", func(t *testing.T) { countMeetsFewNodes(t) })
}

func countMeetsFewNodes(t *testing.T, options ...ReadOption) {
	synctest.Test(t, func(t *testing.T) {
		f := relaying(t)
		c := f.client(Config{Endpoints: []string{f.nodes[0].addr}})
		count, timestamp, err := c.Count(testContext(t), nil, nil, options...)
		if count != fakeKeys || timestamp != fakeEpoch+fakeKeys || err != nil {
			t.Fatalf("counted %d keys at %d: %v", count, timestamp, err)
		}
		met := 0
		for _, n := range c.nodes.inOrder(0) {
			if n.conn.Load() != nil {
				met++
			}
		}
		if met > len(f.nodes)/2 {
			t.Errorf("the client connected to %d of %d nodes", met, len(f.nodes))
		}
	})
}

func TestRelayedScansAreCurrentWhileRangesChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := relaying(t)
		f.churn(rand.New(rand.NewPCG(2, 2)), true)
		var wg sync.WaitGroup
		for seed := range uint64(4) {
			c, ctx, rnd := f.client(Config{}), testContext(t), rand.New(rand.NewPCG(seed, 1))
			wg.Go(func() {
				for range 10 {
					var began int64
					f.locked(func() { began = f.put(nthKey(rnd.IntN(fakeKeys)), value) })
					count, timestamp, err := c.Count(ctx, nil, nil, Snapshot())
					f.locked(func() {
						if want := len(f.keysIn(keys.Span{}, timestamp)); err != nil || timestamp < began || int(count) != want {
							t.Errorf("counted %d keys of %d at %d, after a write at %d: %v", count, want, timestamp, began, err)
						}
					})
				}
			})
		}
		wg.Wait()
	})
}

func TestRelayAnswersForWhatItReached(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := relaying(t)
		refused := false
		f.play(func(_ *fakeNode, req *seampb.Request) *seampb.Response {
			if req.Read.Shape != seampb.Read_COUNT || string(req.Key()) != nthKey(100) || refused {
				return nil
			}
			refused = true
			return failure(seampb.Error_FUTURE)
		})
		if count, _, err := f.client(Config{}).Count(testContext(t), nil, nil); count != fakeKeys || err != nil {
			t.Errorf("counted %d keys: %v", count, err)
		}
	})
}

func TestRoundIsSharedOnlyBeforeItBegins(t *testing.T) {
	rs, q := relays{next: map[question]*round{{}: nil}}, question{}
	first := rs.join(nil, q, 1)
	if rs.join(nil, q, 2) != first || rs.waiting(q) != first || first.earliest != 2 {
		t.Error("those who waited for a round did not share it")
	}
	if rs.begin(q); rs.join(nil, q, 0) == first {
		t.Error("a caller joined a round that had begun")
	}
}

func TestRelayClaimsOnlyAnInstantThatWillDo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := relaying(t)
		fixed := func(limited bool, looked int64) bool {
			look := &seampb.Response{Timestamp: looked, Resume: []byte(nthKey(1))}
			f.relay.Load().Relay(&seampb.Read{Shape: seampb.Read_BOUNDS, Fix: &seampb.Fix{Step: seampb.Fix_LOOK, Limited: limited}}, look)
			if look.Timestamp < looked {
				t.Error("it gave a timestamp before the one that the caller needs")
			}
			return look.Fixed
		}
		if !fixed(false, fakeEpoch) {
			t.Error("it did not seal a quiet span")
		}
		if fixed(true, fakeEpoch) {
			t.Error("it lent its own fences to a limited caller")
		}
		fixed(false, fakeEpoch+fakeKeys+1)
		f.play(func(_ *fakeNode, req *seampb.Request) *seampb.Response {
			if req.Read.GetFix().GetStep() == seampb.Fix_SEAL {
				return failure(seampb.Error_REFUSED)
			}
			return nil
		})
		if fixed(false, 0) {
			t.Error("it claimed a span whose seals failed")
		}
	})
}

func TestCallerJoinsARoundUntilItsSealsGoOut(t *testing.T) {
	for step, wantRounds := range map[seampb.Fix_Step]int{seampb.Fix_LOOK: 1, seampb.Fix_SEAL: 2} {
		synctest.Test(t, func(t *testing.T) {
			f, q := relaying(t), question{fix: true}
			c, rounds := f.relay.Load(), 0
			var late *round
			f.play(func(_ *fakeNode, req *seampb.Request) *seampb.Response {
				if req.Read.Fix.Step == step && late == nil {
					late = c.relays.join(c, q, 0)
				}
				if req.Read.Fix.Step == seampb.Fix_SEAL && string(req.Key()) == nthKey(100) {
					rounds++
				}
				return nil
			})
			<-c.relays.join(c, q, 0).done
			if <-late.done; rounds != wantRounds || !late.fixed {
				t.Errorf("with a caller that came at the first %v, the span was sealed %d times, not %d", step, rounds, wantRounds)
			}
		})
	}
}

func TestCallerSealsWhatTheRelayDidNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := relaying(t).client(Config{})
		c.config.Limited = func(context.Context) bool { return true }
		if count, timestamp, err := c.Count(testContext(t), nil, nil); count != fakeKeys || timestamp != fakeEpoch+fakeKeys || err != nil {
			t.Errorf("counted %d keys at %d: %v", count, timestamp, err)
		}
	})
}

// A piece that held several ranges would be walked, one round trip after another, while the other pieces' fences ran out.
func TestRelayCutsByRoutesThatItsCacheLacks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake(t, 3).fill(fakeKeys)
		c := f.client(Config{})
		if _, _, err := c.Count(testContext(t), nil, nil); err != nil {
			t.Fatal(err)
		}
		f.locked(func() {
			for i := 1; i < 8; i++ {
				f.split(nthKey(i))
			}
		})
		f.sightings()
		r := c.relays.join(c, question{fix: true}, 0)
		if <-r.done; !r.fixed {
			t.Fatal("it found no timestamp")
		}
		looks := 0
		for _, seen := range f.sightings() {
			if read := seen.req.Read; read.GetFix() != nil && read.Fix.Step == seampb.Fix_LOOK {
				if looks++; !f.ranges[f.find(read.Key)].route.Range.Span().Covers(keys.Span{Start: read.Key, End: read.End}) {
					t.Errorf("the piece from %q to %q has several ranges", read.Key, read.End)
				}
			}
		}
		if looks < len(f.ranges) {
			t.Errorf("it looked at %d of %d ranges", looks, len(f.ranges))
		}
	})
}
