package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

// The fake's clock stands still, so an answer that is held up bears an old reading, as a paused node's does.
func TestNowKeepsGoingPastAReadingThatWasHeldUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pause = 200 * time.Millisecond
		f := newFake(t, 1)
		c := f.warm(Config{})
		before := c.Now()
		f.play(func(*fakeNode, *seampb.Request) *seampb.Response {
			f.clock = c.Now()
			time.Sleep(pause)
			return nil
		})
		if _, err := c.Put(testContext(t), []byte("k"), nil); err != nil {
			t.Fatal(err)
		}
		if passed := time.Duration(c.Now() - before); passed < pause {
			t.Fatalf("Now moved by %v in %v", passed, pause)
		}
	})
}

func TestNowCoversTimestampsThatWereGiven(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake(t, 1)
		c, ahead := f.warm(Config{}), fakeEpoch+int64(time.Hour)
		f.play(func(*fakeNode, *seampb.Request) *seampb.Response { return &seampb.Response{Timestamp: ahead} })
		if put, err := c.Put(testContext(t), []byte("k"), nil); err != nil || c.Now() < put.Timestamp {
			t.Fatalf("Now is %d after a write at %d: %v", c.Now(), put.Timestamp, err)
		}
		later := ahead + int64(time.Hour)
		f.play(func(*fakeNode, *seampb.Request) *seampb.Response {
			return &seampb.Response{Timestamp: ahead, Request: &seampb.RequestStatus{State: seampb.RequestStatus_APPLIED, Timestamp: later}}
		})
		if status, err := c.RequestStatus(testContext(t), []byte("k"), RequestID("id")); err != nil || c.Now() < later {
			t.Fatalf("Now is %d after the status %+v: %v", c.Now(), status, err)
		}
	})
}

func TestBirthsFollowAClockThatIsSetBackAndNowDoesNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake(t, 1)
		c := f.warm(Config{})
		before := c.Now()
		f.locked(func() { f.clock -= int64(time.Hour) })
		for range 2 {
			f.sightings()
			if _, err := c.Put(testContext(t), []byte("k"), nil); err != nil {
				t.Fatal(err)
			}
		}
		if born := f.sightings()[0].req.Write.Born; born > before-int64(time.Hour)/2 || c.Now() < before {
			t.Fatalf("Now went from %d to %d, and a write was born at %d", before, c.Now(), born)
		}
	})
}

func TestNowAsksAgainAfterTheMachineWasSuspended(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const asleep = int64(14 * time.Second)
		f := newFake(t, 1)
		c := f.warm(Config{})
		before := c.Now()
		f.locked(func() { f.clock += asleep })
		c.clock.slept.Add(-asleep) // no test can make the wall clock gain on the other
		if passed := c.Now() - before; passed < asleep {
			t.Fatalf("Now moved by %v during a sleep of %v", time.Duration(passed), time.Duration(asleep))
		}
	})
}

func TestTheFirstNowIsTheClusters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if now := newFake(t, 1).client(Config{}).Now(); now < fakeEpoch || now > fakeEpoch+int64(time.Hour) {
			t.Fatalf("Now is %d, and the cluster's clock %d", now, fakeEpoch)
		}
	})
}

func TestAWriteIsBornNoEarlierThanANowThatWasRoundedUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newFake(t, 1).warm(Config{})
		for range 1000 {
			time.Sleep(997 * time.Nanosecond) // each time to another point between two round ones
			offset := c.clock.offset.Load()
			if now, born := c.Now(), c.clock.birthAt(c.clock.mono()); born < now && c.clock.offset.Load() == offset {
				t.Fatalf("Now was %d, and then a write was born at %d", now, born)
			}
		}
	})
}
