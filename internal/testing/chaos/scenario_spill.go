package chaos

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/testing/checker"
	"github.com/seamkv/seam/internal/txn/plan"
)

// spillScript fills keys with request IDs until they spill. Each ID is sent through two interfaces at once,
// with any date, until it is answered, and again much later. Transfers go through every interface beside them.
func spillScript(full bool) Script {
	duration := sized(full, 90*time.Second, 0)
	names := sized(full, []string{"kill", "kill-all", "flap", "pause", "pause-majority", "wipe", "restore", "partition", "mute", "deafen"}, []string{"kill", "pause", "partition"})
	settings := override(StormSettings, []string{"range.max-bytes=8KiB", "request.max-bytes=16KiB"})
	demands, least := checker.Demands{Successes: map[string]int{}}, sized(full, 100, 5)
	for _, via := range []string{"go", "grpc", "http"} {
		demands.Successes[via+" add"], demands.Successes[via+" txn-transfer"] = least, least
	}
	return Script{nodes: 3, settings: settings, demands: demands, play: func(r *run) error {
		r.workload = &workload{run: r, known: map[string]string{}}
		s := &spilling{vias: r.publicAPIs()}
		for _, via := range r.goClients {
			s.vias = append(s.vias, via)
		}
		for i, via := range s.vias {
			payer := r.workload.transactor(i, via)
			r.repeat(time.Second/10, func() {
				payer.sendNamed(payer.transfer())
				payer.repeatUnanswered()
			})
			r.repeat(time.Second/20, (&spiller{spilling: s, worker: r.workload.transactor(len(s.vias)+i, r.anyAPI(i)), lane: i % 3}).step)
		}
		r.startReshaping()
		err := r.dealNamed(names, duration)
		r.measure("%d request IDs were seen to be kept by transactions", s.spilled.Load())
		if wrong := s.wrong.Load(); wrong != nil {
			return *wrong
		}
		return errors.Join(err, expect(s.spilled.Load() >= int64(least), "too few writes spilled to show anything"))
	}}
}

type spilling struct {
	vias []api
	// made counts the request IDs of each lane.
	made    [lanes]atomic.Int64
	spilled atomic.Int64
	// wrong is an answer about a request ID that differs from the one to its request.
	wrong atomic.Pointer[error]
}

type spiller struct {
	*spilling
	*worker
	lane     int
	answered []checker.Op
}

func (s *spiller) step() {
	op := s.newWrite()
	var done *checker.Op
	for done == nil && sleep(s.playing, 10*time.Millisecond) == nil {
		done = s.sendTwice(op)
	}
	if done == nil {
		return
	}
	s.askAbout(done)
	s.answered = append(s.answered, op)
	old := s.answered[s.IntN(len(s.answered))]
	if s.IntN(10) == 0 { // while a key shares its range, only its mark sends repeats away
		ctx, cancel := context.WithTimeout(s.playing, requestTimeout)
		defer cancel()
		s.goClients[0].Merge(ctx, []byte(old.Key))
	}
	s.sendTwice(old)
	s.send(s.someTime(checker.Op{Kind: checker.Scan, Key: s.laneKey(s.lane, "counter", 0), End: s.laneKey(s.lane, "d", 0)}))
}

// newWrite moves on to a new key now and then, so that some begin to spill during faults. Keys are long, to fill soon.
func (s *spiller) newWrite() checker.Op {
	const idsEach = 150
	key := s.laneKey(s.lane, "counter", s.made[s.lane].Add(1)/idsEach) + strings.Repeat("-", 150<<s.lane)
	op := checker.Op{Client: s.id, Kind: checker.Add, Key: key, RequestID: s.newID()}
	if s.lane == 2 {
		if op.Kind = []checker.Kind{checker.Put, checker.Create, checker.Delete}[s.IntN(3)]; op.Kind != checker.Delete {
			op.Value = s.newLabel(20)
		}
	} else if op.Delta = s.Int64N(1<<50) - 1<<49; s.lane == 1 {
		op.Floor = new(int64)
	}
	return op
}

// sendTwice returns an answer, if either call gets one.
func (s *spiller) sendTwice(op checker.Op) *checker.Op {
	var both sync.WaitGroup
	var answer atomic.Pointer[checker.Op]
	for range 2 {
		op, via := op, s.vias[s.IntN(len(s.vias))]
		if op.Date = s.Int64N(2) * time.Now().UnixNano(); op.Kind != checker.Add {
			via = s.goClients[s.IntN(len(s.goClients))]
		}
		both.Go(func() {
			if done := s.do(s.ctx, via, requestTimeout, op); done.Err == "" {
				answer.Store(done)
			}
		})
	}
	both.Wait()
	return answer.Load()
}

func (s *spiller) askAbout(done *checker.Op) {
	ctx, cancel := context.WithTimeout(s.ctx, requestTimeout)
	defer cancel()
	c, key := s.goClients[s.IntN(len(s.goClients))], []byte(done.Key)
	want := client.RequestStatus{State: client.RequestApplied, Timestamp: done.TS}
	if done.Outcome == checker.Refused {
		want.State = client.RequestDeclined
	}
	if got, err := c.RequestStatus(ctx, key, client.RequestID(done.RequestID)); err == nil && got != want {
		s.wrong.Store(new(fmt.Errorf("the request ID's status is %v after %v", got, done)))
	}
	if got, _ := c.TransactionStatus(ctx, client.RequestID(string(plan.SpillID(key, []byte(done.RequestID))))); got == want {
		s.spilled.Add(1)
	}
}
