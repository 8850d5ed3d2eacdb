package server

import (
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

func TestOnlyAThinBusyStreamRests(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		name           string
		every, longest time.Duration
		requests       int
		owed           int64
		urgent         bool
		least, most    time.Duration
	}{
		{name: "thin and busy", every: ms, longest: longestRest, requests: 1, owed: 8, least: 4 * ms, most: 12 * ms},
		{name: "with a long queue", every: ms, longest: longestRest, requests: 1, owed: 1000, least: longestRest, most: longestRest},
		{name: "under little pressure", every: ms, longest: 3 * ms, requests: 1, owed: 1000, least: 3 * ms, most: 3 * ms},
		{name: "under none", every: ms, longest: -calmPressure, requests: 1, owed: 1000},
		{name: "one call at a time", every: ms, longest: longestRest, requests: 1, owed: 1},
		{name: "owed nothing", every: ms, longest: longestRest, requests: 10},
		{name: "too sparse to gather", every: 15 * ms, longest: longestRest, requests: 1, owed: 1000},
		{name: "thick already", every: ms, longest: longestRest, requests: 200, owed: 1000},
		{name: "a coordinator's", every: ms, longest: longestRest, requests: 1, owed: 8, urgent: true},
	} {
		var p pace
		var rest time.Duration
		for turn := range time.Duration(50) {
			p.requests, p.urgent = c.requests, c.urgent
			rest = p.restAfter(turn*c.every, c.owed, c.longest)
		}
		if rest < c.least || rest > c.most {
			t.Errorf("%s: it rests for %v, and not for %v to %v", c.name, rest, c.least, c.most)
		}
	}
}

func TestHeldAnswersNeedNoFurtherRequest(t *testing.T) {
	f := newFixture(t, 10)
	f.frames = true
	f.metrics.Streams.Add(1 << 20)
	stream, tag := f.open(t.Context()), uint64(0)
	for range 10 {
		var answers []func()
		for rests := f.metrics.Rests.Load(); f.metrics.Rests.Load() == rests; time.Sleep(time.Millisecond) {
			batch := new(seampb.RequestBatch)
			for range 4 {
				tag++
				batch.Requests = append(batch.Requests, &seampb.Request{Tag: tag, Write: &seampb.Write{Key: []byte("key")}})
			}
			stream.Send(batch)
			for range batch.Requests {
				answers = append(answers, <-f.fake.writes)
			}
		}
		for _, part := range [][]func(){answers[:1], answers[1:2], answers[2:]} {
			for _, answer := range part {
				answer()
			}
			if got := f.collect(stream, len(part)); got["OK"] != len(part) {
				t.Fatalf("got %v", got)
			}
		}
	}
	f.expectNothingHeld()
}
