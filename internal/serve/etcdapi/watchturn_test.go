package etcdapi

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/client"
)

func TestQuickReaderDoesNotWaitForASlowOneOfItsRevision(t *testing.T) {
	withFakeFeed(t, func(t *testing.T, f *fakeFeed) {
		for f.watches.sendingLarge.TryAcquire(1) {
		}
		f.watches.sendingLarge.Release(1)
		f.watches.node.MaxResponse = 8 << 20
		slow, quick, r := f.dial(), f.dial(), watchOf("a", "z", f.Now()+1)
		r.Fragment = true
		slow.create(r)
		slow.expect(0, f.write(1<<20, strings.Split(largeKeys, "")...), 1)
		quick.create(r)
		began := time.Now()
		for range len(largeKeys) - 5 {
			slow.within(time.Second)
			if resp := quick.within(leaveAfter / 2); len(resp.GetEvents()) > 0 {
				return
			}
		}
		t.Errorf("the quick reader has had nothing for %v", time.Since(began))
	})
}

func TestSlowReaderGivesWayToALaterLargeRevision(t *testing.T) {
	withFakeFeed(t, func(t *testing.T, f *fakeFeed) {
		for f.watches.sendingLarge.TryAcquire(1) {
		}
		f.watches.sendingLarge.Release(1)
		slow, quick, r := f.beginLarge(), f.dial(), watchOf("A", "Z", 0)
		r.Fragment = true
		quick.create(r)
		f.write(1<<20, strings.Split("ABCDEFG", "")...)
		for range 8 {
			slow.within(time.Second)
			if quick.within(leaveAfter/2) != nil {
				return
			}
		}
		t.Error("the later revision still waits")
	})
}

func (f *fakeFeed) haveTurns(n int64) {
	f.watches.node.MaxResponse, f.watches.sendingLarge, f.watches.slowSeats = 8<<20, semaphore.NewWeighted(n), semaphore.NewWeighted(n)
}

// readSlowly returns a revision's events, and takes a second over each part.
func (s *fakeStream) readSlowly() (events []string) {
	for more := true; more; time.Sleep(time.Second) {
		resp := s.within(time.Hour)
		for _, e := range resp.GetEvents() {
			events = append(events, fmt.Sprint(e.Type, string(e.Kv.Key)))
		}
		more = resp != nil && (resp.Fragment || len(resp.Events) == 0)
	}
	return events
}

func TestSlowReadersEndOneAfterAnother(t *testing.T) {
	withFakeFeed(t, func(t *testing.T, f *fakeFeed) {
		f.haveTurns(1)
		r, began, ended := watchOf("a", "z", 0), time.Now(), make(chan time.Duration)
		r.Fragment = true
		for range 3 {
			s := f.dial()
			s.create(r)
			go func() { s.readSlowly(); ended <- time.Since(began) }()
		}
		f.write(1<<20, strings.Split(largeKeys, "")...)
		for i := range 3 {
			if took, most := <-ended, time.Duration((i+1)*len(largeKeys)+8)*time.Second; took > most {
				t.Errorf("reader %d ended after %v, and not within %v", i+1, took, most)
			}
		}
	})
}

func TestReadersThatGiveWayGetEachEventOnceInOrder(t *testing.T) {
	for seed := range uint64(5) {
		withFakeFeed(t, func(t *testing.T, f *fakeFeed) {
			f.haveTurns(2)
			r, rnd, revision := watchOf("a", "z", f.Now()+1), rand.New(rand.NewPCG(seed, 0)), f.Now()+1
			r.Fragment = true
			var events []event
			for i := range 150 {
				c := client.Change{Item: client.Item{Key: fmt.Appendf(nil, "k%03d", i), Value: make([]byte, rnd.IntN(200<<10)), Modified: revision}}
				place := seampb.JoinPlaces([]uint32{2, 9, 3 + rnd.Uint32N(20)}[rnd.IntN(3)], rnd.Uint32N(2))
				*(*uint32)(reflect.ValueOf(&c).Elem().FieldByName("place").Addr().UnsafePointer()) = place
				f.changes, events = append(f.changes, c), appendEvents(events, c)
			}
			var want []string
			for _, e := range slices.SortedFunc(slices.Values(events), compareEvents) {
				want = append(want, fmt.Sprint(e.Type, string(e.Kv.Key)))
			}
			time.Sleep(time.Millisecond)
			var wg sync.WaitGroup
			for range 4 {
				s := f.dial()
				s.create(r)
				wg.Go(func() {
					if got := s.readSlowly(); !slices.Equal(got, want) {
						t.Errorf("with seed %d it got\n%v\nand not\n%v", seed, got, want)
					}
				})
			}
			wg.Wait()
		})
	}
}
