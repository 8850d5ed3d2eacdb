package scenario

import (
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/testing/sim"
)

// These tests go behind the simulator's client, with a key that it does not judge.
var unjudged = []byte("zz")

type responder func(*seampb.Response)

func (f responder) Respond(r *seampb.Response) { f(r) }

func submit(n *sim.Node, request *seampb.Request, then responder) {
	n.Store().Submit([]*seampb.Request{request}, then)
}

func exchange(t *testing.T, s *Script, n *sim.Node, request *seampb.Request) (response *seampb.Response) {
	t.Helper()
	submit(n, request, func(r *seampb.Response) { response = r })
	if !s.RunUntil(time.Second, func() bool { return response != nil }) || response.Error != nil {
		t.Fatalf("%v got %v: %v", request, response, s.Err())
	}
	return response
}

// A retry overtakes its first attempt, which arrives only after its key has changed hands (R3).
func TestLateFirstAttemptIsNotApplied(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]string{
		"split":    "split x\n transfer x C",
		"merge":    "merge m\n transfer m C",
		"snapshot": "crash C kill\n fill m o 1\n run 1s\n start C\n settle\n transfer m C",
	} {
		t.Run(name, func(t *testing.T) {
			config := Config()
			config.Settings.LogMaxEntries = 4
			s := start(t, config)
			do(t, s, "transfer a A", "split m")
			born := s.Clock()
			add := func(replay bool) *seampb.Request {
				add := &seampb.Mutation{Kind: seampb.Mutation_ADD, Delta: 1}
				return &seampb.Request{Write: &seampb.Write{Key: unjudged, Nonce: 1, Born: born, Replay: replay, Mutation: add}}
			}
			exchange(t, s, s.Nodes[0], add(true))
			do(t, s, change)
			exchange(t, s, s.Nodes[2], add(false))
			got := exchange(t, s, s.Nodes[2], &seampb.Request{Read: &seampb.Read{Key: unjudged}})
			if value := string(got.Item.GetValue()); value != "1" {
				t.Errorf("adding 1 once made %q", value)
			}
		})
	}
}

// A read passes the gate on its own goroutine, so it can come in the middle of a
// worker's round. One that comes as a write is acknowledged must find it (R5).
func TestWriteIsReadableAsItIsAcknowledged(t *testing.T) {
	t.Parallel()
	s := start(t, Config())
	do(t, s, "transfer a A")
	a, put := s.Nodes[0], &seampb.Mutation{Kind: seampb.Mutation_PUT, Value: []byte("1")}
	var found *seampb.Response
	submit(a, &seampb.Request{Write: &seampb.Write{Key: unjudged, Nonce: 1, Born: s.Clock(), Mutation: put}}, func(ack *seampb.Response) {
		read := &seampb.Read{Key: unjudged, Mode: seampb.Read_AT, Timestamp: ack.Timestamp}
		submit(a, &seampb.Request{Read: read}, func(r *seampb.Response) { found = r })
	})
	if s.RunFor(time.Second); string(found.GetItem().GetValue()) != "1" {
		t.Errorf("the read got %v", found)
	}
}
