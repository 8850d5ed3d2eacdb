package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/cluster/directory"
)

var key, value = []byte("k"), []byte("v")

func storesOf(seen []sighting) (stores []uint64) {
	for _, s := range seen {
		stores = append(stores, s.store)
	}
	return stores
}

func mustPut(t *testing.T, c *Client) {
	t.Helper()
	if _, err := c.Put(testContext(t), key, value); err != nil {
		t.Fatal(err)
	}
}

func TestRedirectCorrectsTheRoute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake(t, 3)
		c := f.warm(Config{})
		f.locked(func() { f.elect("k", 3) })
		mustPut(t, c)
		mustPut(t, c)
		if got := storesOf(f.sightings()); !slices.Equal(got, []uint64{1, 3, 3}) {
			t.Errorf("asked stores %v", got)
		}
	})
}

func TestOutcomes(t *testing.T) {
	const (
		unavailable = seampb.Error_UNAVAILABLE
		unknown     = seampb.Error_UNKNOWN_OUTCOME
		badBirth    = seampb.Error_BAD_BIRTH
	)
	type codes = []seampb.Error_Code
	for _, test := range []struct {
		failures codes
		want     error
		replays  []bool
	}{
		{codes{unavailable, seampb.Error_OVERLOADED}, nil, []bool{false, false, false}},
		{codes{unavailable, unknown, unavailable}, nil, []bool{false, false, true, true}},
		{codes{badBirth}, nil, []bool{false, false}},
		{codes{unknown, badBirth}, ErrUnknownOutcome, []bool{false, true}},
		{codes{unknown, seampb.Error_REFUSED}, ErrUnknownOutcome, []bool{false, true}},
		{codes{unknown, seampb.Error_INVALID_ARGUMENT}, ErrInvalid, []bool{false, true}},
	} {
		t.Run(fmt.Sprint(test.failures), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFake(t, 1)
				c := f.warm(Config{})
				f.failWith(test.failures...)
				if _, err := c.Put(testContext(t), key, value); !errors.Is(err, test.want) {
					t.Fatalf("got %v, want %v", err, test.want)
				}
				var replays []bool
				seen := f.sightings()
				for i, s := range seen {
					w := s.req.Write
					replays = append(replays, w.Replay)
					if w.Born < fakeEpoch || w.Born > fakeEpoch+int64(time.Minute) {
						t.Errorf("born %d is not by the cluster's clock", w.Born)
					}
					if before := seen[max(i-1, 0)].req.Write; w.Replay && (w.Born != before.Born || w.Nonce != before.Nonce) {
						t.Errorf("a replay changed its name from %v to %v", before, w)
					}
				}
				if !slices.Equal(replays, test.replays) {
					t.Errorf("replays %v, want %v", replays, test.replays)
				}
			})
		})
	}
}

func TestBirthFollowsAJumpOfTheClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake(t, 1)
		c := f.warm(Config{})
		f.locked(func() { f.clock += int64(time.Hour) })
		f.play(func(_ *fakeNode, req *seampb.Request) *seampb.Response {
			if req.Write.Born < f.clock {
				return failure(seampb.Error_BAD_BIRTH)
			}
			return nil
		})
		mustPut(t, c)
	})
}

func TestReadErrors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		one := [][]uint64{{1, 2, 3}}
		f, c := withMarks(t, [5]int64{}, [5][][]uint64{one, one, one, one, one})
		for code, want := range map[seampb.Error_Code]error{
			seampb.Error_TOO_OLD: ErrTooOld, seampb.Error_FUTURE: ErrFuture, seampb.Error_UNKNOWN_OUTCOME: nil,
		} {
			f.failWith(code)
			if _, err := c.Get(testContext(t), key, At(1)); !errors.Is(err, want) || IsRetryable(err) {
				t.Errorf("%v gave %v", code, err)
			}
		}
	})
}

// Every way of running out of time must tell a write that may have happened from
// one that did not, whether its caller waits or not.
func TestGivingUp(t *testing.T) {
	scripts := map[string]struct {
		answer func(attempt int) *seampb.Response
		want   error
	}{
		"refused":    {func(int) *seampb.Response { return failure(seampb.Error_UNAVAILABLE) }, ErrUnavailable},
		"overloaded": {func(int) *seampb.Response { return failure(seampb.Error_OVERLOADED) }, ErrOverloaded},
		"unanswered": {func(int) *seampb.Response { return noAnswer }, ErrUnknownOutcome},
		"doubt then refused": {func(attempt int) *seampb.Response {
			if attempt == 1 {
				return failure(seampb.Error_UNKNOWN_OUTCOME)
			}
			return failure(seampb.Error_UNAVAILABLE)
		}, ErrUnknownOutcome},
	}
	for name, script := range scripts {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFake(t, 3)
				c := f.warm(Config{Timeout: 300 * time.Millisecond})
				attempts := map[uint64]int{}
				f.play(func(_ *fakeNode, req *seampb.Request) *seampb.Response {
					attempts[req.Write.Nonce]++
					return script.answer(attempts[req.Write.Nonce])
				})
				errs := make(chan error, 2)
				c.Go(briefly(t, 300*time.Millisecond), OpPut(key, value), func(_ Result, err error) { errs <- err })
				_, err := c.Put(t.Context(), key, value)
				errs <- err
				for range 2 {
					err := <-errs
					// Time may also run out while an attempt is on its way.
					if !errors.Is(err, script.want) && !errors.Is(err, ErrUnknownOutcome) || !errors.Is(err, context.DeadlineExceeded) {
						t.Errorf("got %v, want %v", err, script.want)
					}
					if IsRetryable(err) == errors.Is(err, ErrUnknownOutcome) {
						t.Errorf("%v must be either retryable or unknown", err)
					}
				}
				if n := c.pending.Load(); n != 0 {
					t.Errorf("%d calls are still counted", n)
				}
			})
		})
	}
}

// Each refusal would be followed by a pause of 250 ms or more. The clock is the test's, and so is exact.
func TestOverloadedCallEndsByItsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := new(call)
		const limit = 20 * time.Millisecond
		c := (&Client{lifetime: t.Context(), routes: directory.New()}).joinParts()
		ended := make(chan error)
		k.c, k.ctx = c, briefly(t, limit)
		k.setWrite(key, &seampb.Mutation{}, WriteOption{})
		k.failures, k.done = 10, func(_ Result, err error) { ended <- err }
		k.failed(&seampb.Error{Code: seampb.Error_OVERLOADED, Message: "busy"})
		if err := <-ended; !errors.Is(err, ErrOverloaded) || !errors.Is(err, context.DeadlineExceeded) || c.clock.mono() > 2*limit {
			t.Errorf("after %v it ended with %v", c.clock.mono(), err)
		}
	})
}

func TestCancelAndCloseLeaveAWriteInDoubt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, want := range []error{context.Canceled, ErrClosed} {
			f := newFake(t, 1)
			c := f.warm(Config{})
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			f.play(func(*fakeNode, *seampb.Request) *seampb.Response {
				if want == ErrClosed {
					c.Close()
				} else {
					cancel()
				}
				return noAnswer
			})
			mine := bytes.Clone(key)
			if _, err := c.Put(ctx, mine, mine); !errors.Is(err, ErrUnknownOutcome) || !errors.Is(err, want) {
				t.Errorf("got %v, want an unknown outcome and %v", err, want)
			}
			clear(mine) // the race detector checks that the client has let go
			if _, err := c.Put(ctx, key, value); errors.Is(err, ErrUnknownOutcome) || !errors.Is(err, want) {
				t.Errorf("a write that was never sent gave %v", err)
			}
		}
	})
}

func TestFailover(t *testing.T) {
	for name, fail := range map[string]func(*fakeNode){
		"killed": func(n *fakeNode) { n.stop() },
		"paused": (*fakeNode).freeze,
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFake(t, 3)
				c := f.warm(Config{})
				fail(f.nodes[0])
				f.locked(func() { f.elect("k", 2) })
				mustPut(t, c)
				for _, s := range f.sightings() {
					if name == "paused" && !s.req.Write.Replay {
						t.Error("a write that a silent node may have got was not marked as a replay")
					}
				}
				mustPut(t, c)
				if seen := f.sightings(); len(seen) != 1 || seen[0].store != 2 || seen[0].req.Write.Replay {
					t.Errorf("the next write went %v", seen)
				}
			})
		})
	}
}

func TestFollowerReadsLeaveALateNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake(t, 3)
		c, ctx := f.warm(Config{Zone: "zone3"}), testContext(t)
		read := func() {
			if _, err := c.Get(ctx, key, Recent()); err != nil {
				t.Fatal(err)
			}
		}
		read()
		f.nodes[2].freeze()
		f.sightings()
		read()
		read()
		if asked := storesOf(f.sightings()); len(asked) != 2 || asked[1] != 2 {
			t.Errorf("stores %v answered", asked)
		}
		if n := c.nodes.at(f.nodes[2].addr); !n.shunned.Load() {
			t.Error("the node was not found late")
		}
	})
}

func TestRoutesMayBeForgottenWhileACallWaitsOnALateNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake(t, 3)
		c := f.warm(Config{})
		f.nodes[0].freeze()
		f.locked(func() { f.elect("k", 2) })
		time.AfterFunc(checkEvery, c.ForgetRoutes)
		if _, err := c.Get(testContext(t), key); err != nil {
			t.Fatal(err)
		}
	})
}

func TestDrainingNodeIsAvoided(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake(t, 3)
		f.nodes[0].draining.Store(true)
		c := f.warm(Config{Zone: "zone1"})
		mustPut(t, c)
		if asked := storesOf(f.sightings()); len(asked) != 2 || asked[0] == 1 || asked[1] != 1 {
			t.Errorf("while it still led, a write went to %v", asked)
		}
		f.locked(func() { f.elect("k", 2) })
		mustPut(t, c)
		f.locked(func() { f.elect("k", 3) })
		mustPut(t, c)
		read := func() []uint64 {
			if _, err := c.Get(testContext(t), key, Recent()); err != nil {
				t.Fatal(err)
			}
			return storesOf(f.sightings())
		}
		if asked := read(); slices.Contains(asked, 1) {
			t.Errorf("two writes and a read went to %v", asked)
		}
		f.nodes[0].draining.Store(false)
		for deadline := time.Now().Add(30 * time.Second); !slices.Contains(read(), 1); {
			if time.Now().After(deadline) {
				t.Fatal("the node is still avoided")
			}
		}
	})
}

func TestNodeComesBackElsewhere(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake(t, 3)
		c := f.warm(Config{})
		f.nodes[0].stop()
		f.nodes[0].serve(listenAt(t, newAddress()), f.nodes[0].answerBatch)
		mustPut(t, c)
	})
}

func TestAnotherClusterAtTheSameAddressIsSentNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		own, other := newFake(t, 1), newFake(t, 1)
		before := own.warm(Config{})
		own.nodes[0].stop()
		other.nodes[0].serve(listenAt(t, own.nodes[0].addr), other.nodes[0].answerBatch)
		for _, c := range []*Client{before, own.client(Config{Cluster: own.id})} {
			if _, err := c.Get(briefly(t, 300*time.Millisecond), key); !errors.Is(err, ErrUnavailable) {
				t.Errorf("got %v", err)
			}
			if err := c.Connect(testContext(t)); err == nil || !strings.Contains(err.Error(), other.id) {
				t.Errorf("got %v, which does not name the other cluster", err)
			}
		}
		if seen := other.sightings(); len(seen) > 0 {
			t.Errorf("the other cluster got %d requests", len(seen))
		}
	})
}

func TestSlowNodeIsNotSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake(t, 1)
		c := f.warm(Config{})
		f.play(func(*fakeNode, *seampb.Request) *seampb.Response { return noAnswer })
		if _, err := c.Get(briefly(t, 3*minSilence), key); !errors.Is(err, ErrUnavailable) {
			t.Fatal(err)
		}
		if streams, seen := f.nodes[0].streams.Load(), f.sightings(); streams != 1 || len(seen) != 1 {
			t.Errorf("%d streams and %d attempts, to a node that answered every ping", streams, len(seen))
		}
	})
}

// A response that takes longer than the timeout, with pings stuck behind it,
// must get through in the end.
func TestTimeoutGrowsOnAThinLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake(t, 1)
		c := f.warm(Config{})
		f.play(func(*fakeNode, *seampb.Request) *seampb.Response {
			f.mu.Unlock()
			defer f.mu.Lock()
			time.Sleep(minSilence * 3 / 2)
			return nil
		})
		if _, err := c.Get(testContext(t), key); err != nil {
			t.Fatal(err)
		}
	})
}

func TestDeadEndpointsDoNotBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake(t, 1)
		mute, closed := listen(t, func(conn net.Conn) { io.Copy(io.Discard, conn) }), newAddress()
		for range 5 {
			c := f.client(Config{Endpoints: []string{mute, closed, f.nodes[0].addr}})
			if _, err := c.Put(briefly(t, dialTimeout-time.Second), key, value); err != nil {
				t.Fatal(err)
			}
		}
		c := f.client(Config{Endpoints: []string{closed}})
		if err := c.Connect(t.Context()); !errors.Is(err, ErrUnavailable) {
			t.Errorf("Connect gave %v", err)
		}
		if _, err := c.Put(briefly(t, 200*time.Millisecond), key, value); !IsRetryable(err) {
			t.Errorf("a write that reached nobody gave %v", err)
		}
	})
}

func TestElectionCausesNoRetryStorm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writes = 2000
		f := newFake(t, 3)
		c := f.warm(Config{})
		ctx, elected := testContext(t), time.Now().Add(500*time.Millisecond)
		f.play(func(*fakeNode, *seampb.Request) *seampb.Response {
			if time.Now().Before(elected) {
				return failure(seampb.Error_UNAVAILABLE)
			}
			return nil
		})
		var wg sync.WaitGroup
		for range writes {
			wg.Add(1)
			c.Go(ctx, OpPut(key, value), func(_ Result, err error) {
				if err != nil {
					t.Error(err)
				}
				wg.Done()
			})
		}
		wg.Wait()
		if seen := len(f.sightings()); seen > 2*writes+100 {
			t.Errorf("%d attempts for %d writes", seen, writes)
		}
	})
}

func TestOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake(t, 1)
		c := f.warm(Config{OverloadTimeout: 100 * time.Millisecond, MaxPending: 1})
		f.play(func(*fakeNode, *seampb.Request) *seampb.Response { return failure(seampb.Error_OVERLOADED) })
		if _, err := c.Put(t.Context(), key, value); !errors.Is(err, ErrOverloaded) || errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("got %v", err)
		}
		if seen := len(f.sightings()); seen > 6 {
			t.Errorf("%d attempts in 100 ms", seen)
		}
		f.play(func(*fakeNode, *seampb.Request) *seampb.Response { return noAnswer })
		c.Go(t.Context(), OpGet(key), func(Result, error) {})
		if _, err := c.Get(t.Context(), key); !errors.Is(err, ErrOverloaded) {
			t.Errorf("beyond MaxPending, got %v", err)
		}
	})
}

func TestExcessIsHeldBackAndNeverInDoubt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake(t, 1)
		c := f.warm(Config{})
		f.play(func(_ *fakeNode, req *seampb.Request) *seampb.Response {
			if req.Write != nil {
				return noAnswer
			}
			return nil
		})
		const writes = 2 * minWindow
		failures := make(chan error, writes)
		for range writes {
			c.Go(t.Context(), OpPut(key, value), func(_ Result, err error) { failures <- err })
		}
		if _, err := c.Get(testContext(t), key); err != nil {
			t.Errorf("a read was held up by writes: %v", err)
		}
		sent := len(f.sightings()) - 1
		if sent < minWindow || sent > minWindow+10 {
			t.Errorf("%d writes were sent, with a window of %d", sent, minWindow)
		}
		c.Close()
		inDoubt := 0
		for range writes {
			if errors.Is(<-failures, ErrUnknownOutcome) {
				inDoubt++
			}
		}
		if inDoubt != sent {
			t.Errorf("%d writes are in doubt, and %d were sent", inDoubt, sent)
		}
	})
}

func TestFollowerReadsChooseTheirReplica(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake(t, 3)
		askedBy := func(c *Client, options ...ReadOption) ([]uint64, error) {
			_, err := c.Get(testContext(t), key, options...)
			return storesOf(f.sightings()), err
		}
		// A call that has waited for its route may begin with any replica.
		anywhere, zoned := f.warm(Config{}), f.warm(Config{Zone: "zone3"})
		for range 20 {
			if asked, err := askedBy(anywhere, Recent()); err != nil || slices.Contains(asked, 1) {
				t.Fatalf("asked %v, of which 1 leads: %v", asked, err)
			}
		}
		f.failWith(seampb.Error_UNAVAILABLE, seampb.Error_UNAVAILABLE)
		if asked, err := askedBy(zoned, At(fakeEpoch)); err != nil || !slices.Equal(asked, []uint64{3, 2, 1}) {
			t.Errorf("asked %v, not its zone, the other follower and the leader: %v", asked, err)
		}
		second := f.nodes[1].addr
		for _, test := range []struct {
			option ReadOption
			code   seampb.Error_Code
			asked  []uint64
			want   error
		}{
			{OnNode(second), seampb.Error_UNAVAILABLE, []uint64{2}, ErrUnavailable},
			{OnNode(second), seampb.Error_REDIRECT, []uint64{2}, ErrNoReplica},
			{PreferNode(second), seampb.Error_UNAVAILABLE, []uint64{2}, ErrUnavailable},
			{PreferNode(second), seampb.Error_REDIRECT, []uint64{2, 3}, nil},
		} {
			f.failWith(test.code)
			if asked, err := askedBy(zoned, Recent(), test.option); !errors.Is(err, test.want) || !slices.Equal(asked, test.asked) {
				t.Errorf("after %v, asked %v and got %v; want %v and %v", test.code, asked, err, test.asked, test.want)
			}
		}
	})
}

func TestBatchesStayWithinTheMessageLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake(t, 1)
		c := f.warm(Config{})
		ctx, large := testContext(t), make([]byte, MaxValueSize)
		var wg sync.WaitGroup
		var failed atomic.Int64
		for i := range 600 {
			op := OpPut(key, large[:100])
			if i%150 == 0 {
				op = OpCompareAndSwap(key, large, large)
			}
			wg.Add(1)
			c.Go(ctx, op, func(_ Result, err error) {
				if err != nil {
					failed.Add(1)
				}
				wg.Done()
			})
		}
		wg.Wait()
		if n := f.nodes[0]; failed.Load() > 0 || n.batches.Load() > 400 {
			t.Errorf("%d failures in %d batches", failed.Load(), n.batches.Load())
		}
	})
}

func TestBadInput(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, ctx := newFake(t, 1).client(Config{}), testContext(t)
		huge := make([]byte, maxRequestBytes)
		for name, op := range map[string]Op{
			"empty key":      OpGet(nil),
			"long key":       OpDelete(huge[:MaxKeySize+1]),
			"long value":     OpPut(key, huge[:MaxValueSize+1]),
			"long operand":   OpCompareAndSwap(key, huge, value),
			"floor on a put": OpPut(key, value, Floor(0)),
			"span in chain":  OpMutate(key, &seampb.Mutation{Kind: seampb.Mutation_DELETE_SPAN}),
		} {
			if _, err := c.Do(ctx, op); !errors.Is(err, ErrInvalid) {
				t.Errorf("%s: got %v", name, err)
			}
		}
		if _, err := c.Scan(ctx, []byte("b"), []byte("a")); !errors.Is(err, ErrInvalid) {
			t.Errorf("a reversed scan gave %v", err)
		}
		if _, err := c.DeleteSpan(ctx, []byte("a"), []byte("b"), If(VersionIs(1))); !errors.Is(err, ErrInvalid) {
			t.Errorf("a conditional span delete gave %v", err)
		}
		if _, err := New(Config{Endpoints: []string{"localhost"}, Insecure: true}); !errors.Is(err, ErrInvalid) {
			t.Errorf("an endpoint with no port gave %v", err)
		}
	})
}

// The store that leads has rebooted unheard. A step names the incarnation that its session knew of, and the next session knows the new one.
func TestStepNamesTheIncarnationThatWasHeardBeforeItsSession(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake(t, 1)
		c := f.warm(Config{})
		c.nodes.hear(map[uint64]uint64{1: 7})
		heard := c.Heard(nil)
		c.nodes.hear(map[uint64]uint64{1: 8}) // too late for this session
		f.play(func(_ *fakeNode, req *seampb.Request) *seampb.Response {
			return &seampb.Response{Step: &seampb.StepReply{Status: seampb.StepReply_REBOOTED}, Incarnation: 9, Timestamp: int64(req.GetIncarnation())}
		})
		answer := make(chan *seampb.Response, 1)
		c.GoStep(&seampb.Request{Write: &seampb.Write{Key: []byte("a"), Step: new(seampb.SessionStep)}}, heard, func(resp *seampb.Response) { answer <- resp })
		if named := (<-answer).Timestamp; named != 7 || c.Heard(nil)[1] != 9 {
			t.Errorf("the step named %d, and the client has since heard of %v", named, c.Heard(nil))
		}
	})
}

func TestHostIsToldOfFaultsButNotOfOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var told atomic.Bool
		f := newFake(t, 1)
		c := f.inside(Host{Hindered: func(context.Context) { told.Store(true) }}, Config{})
		c.Put(t.Context(), key, value)
		for code, want := range map[seampb.Error_Code]bool{seampb.Error_OVERLOADED: false, seampb.Error_UNAVAILABLE: true} {
			told.Store(false)
			f.failWith(code)
			if _, err := c.Put(t.Context(), key, value); err != nil || told.Load() != want {
				t.Errorf("after %v, told is %v (%v)", code, told.Load(), err)
			}
		}
	})
}
