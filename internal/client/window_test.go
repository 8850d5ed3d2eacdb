package client

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

// burst fills a window, has it all answered after a pause, and returns how many were sent.
func (ws *windows) burst(kind uint64, pause time.Duration, refusal *seampb.Error) int {
	sent := ws.room(kind)
	ws[kind].owed += sent
	ws.age(0, pause)
	for range sent {
		ws.answered(kind, refusal, 0, 0)
	}
	return sent
}

// A node's round takes the longer, the more it was sent, and ends in one burst of answers.
func TestWindowSettlesAtANodeThatAnswersInBursts(t *testing.T) {
	for _, rate := range []int{3_000, 300_000} {
		var ws windows
		var took time.Duration
		for range 200 {
			took = time.Duration(ws.room(writeKind)) * time.Second / time.Duration(rate)
			ws.burst(writeKind, took, nil)
		}
		if took < queueTime || took > 3*queueTime {
			t.Errorf("at %d answers a second, a round takes %v", rate, took)
		}
	}
}

func TestRefusalsOpenNoWindow(t *testing.T) {
	var ws windows
	ws.burst(writeKind, 0, &seampb.Error{Code: seampb.Error_OVERLOADED})
	if room := ws.room(writeKind); room != minWindow {
		t.Errorf("there is room for %d", room)
	}
}

func TestReadsEarnNothingWhileWritesAreHeld(t *testing.T) {
	var ws windows
	ws[writeKind].held = []*call{{}}
	for _, kind := range []uint64{writeKind, currentKind, otherKind} {
		ws.answered(kind, nil, 0, 0)
		if earned := ws[kind].earned > 0; earned != (kind == writeKind) {
			t.Errorf("kind %d earned: %t", kind, earned)
		}
		if less := ws.room(kind) < minWindow; less == (kind == writeKind) {
			t.Errorf("kind %d has room for %d", kind, ws.room(kind))
		}
	}
}

func TestManyCallsAreLookedOverWhenOneIsDue(t *testing.T) {
	c := (&Client{lifetime: t.Context(), config: setup{Config: Config{Timeout: time.Second}}}).joinParts()
	cn := new(conn)
	canceled, cancel := context.WithCancel(t.Context())
	defer cancel()
	for tag := range uint64(1000) {
		cn.pending.put(tag*kinds, &call{callState: callState{c: c, ctx: canceled, began: time.Duration(tag) * time.Second}})
	}
	cn.reap(900*time.Millisecond, false)
	if gone := cn.reap(time.Second+1, false); len(gone) != 1 {
		t.Errorf("%d calls ran out of time", len(gone))
	}
	cancel()
	if soon, later := cn.reap(time.Second+checkEvery, false), cn.reap(time.Second+1+maxReapGap, false); len(soon) != 0 || len(later) != 999 {
		t.Errorf("of the canceled calls, %d were found at once and %d later", len(soon), len(later))
	}
}

type shareKey struct{}

func TestCallsThatWaitHoldBackOnlyTheirOwnCallers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake(t, 1)
		c := f.warmUp(f.inside(Host{Share: func(ctx context.Context) uint16 {
			share, _ := ctx.Value(shareKey{}).(uint16)
			return share
		}}, Config{}))
		f.play(func(_ *fakeNode, req *seampb.Request) *seampb.Response {
			if string(req.Key()) == "held" {
				return noAnswer
			}
			return nil
		})
		guest := context.WithValue(testContext(t), shareKey{}, uint16(7))
		for range 2 * minWindow {
			c.Go(guest, OpGet([]byte("held")), func(Result, error) {})
		}
		if _, err := c.Get(testContext(t), []byte("k")); err != nil {
			t.Fatal(err)
		}
		seen := f.sightings()
		if before := slices.IndexFunc(seen, func(s sighting) bool { return string(s.req.Key()) == "k" }); before > minWindow+1 {
			t.Errorf("the read waited while %d of another caller's were sent", before)
		}
	})
}

// However slow a range's disks are, some attempt of a call that has the time is waited for long enough.
func TestEachUnansweredAttemptGivesTheNextOneLonger(t *testing.T) {
	c := (&Client{lifetime: t.Context(), config: setup{Config: Config{Timeout: time.Hour}}}).joinParts()
	k := &call{callState: callState{c: c, ctx: t.Context()}}
	for _, limit := range []time.Duration{attemptTimeout, 2 * attemptTimeout, 4 * attemptTimeout} {
		cn := new(conn)
		cn.pending.put(1, k)
		if early, late := cn.reap(k.sent+limit, false), cn.reap(k.sent+limit+time.Second, false); len(early) != 0 || len(late) != 1 {
			t.Fatalf("%d attempts were given up on after %v, and %d a second later", len(early), limit, len(late))
		}
		k.sent += limit + time.Second
	}
}
