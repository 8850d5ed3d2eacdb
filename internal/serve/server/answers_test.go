package server

import (
	"math/rand/v2"
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/memory"
	"github.com/seamkv/seam/internal/kv/arena"
	"github.com/seamkv/seam/internal/kv/replica/admission"
)

// owingStore hands the test an answer for each write, whose Total is the write's nonce.
type owingStore struct {
	*fakeStore
	owed chan admission.Answer
}

func (s owingStore) Submit(reqs []arena.Request, to Responder) {
	for _, req := range reqs {
		if req.Write == nil {
			to.Respond(&seampb.Response{Tag: req.Tag})
		} else {
			s.owed <- admission.Answer{To: to, Response: &seampb.Response{Tag: req.Tag, Total: int64(req.Write.Nonce)}}
		}
	}
}

func TestAnswersThatComeTogetherGoToTheirOwnStreams(t *testing.T) {
	const clients, each = 8, 5
	f := newFixture(t, 0, func(p *memory.Plan) { p.Connections = 2 * clients })
	store := owingStore{f.fake, make(chan admission.Answer, clients*each)}
	f.Attach(store, nil)
	f.frames = true
	var streams []clientStream
	for i := range clients {
		batch := batchOf(each, true)
		for _, req := range batch.Requests {
			req.Write.Nonce = uint64(i)
		}
		streams = append(streams, f.open(t.Context()))
		if err := streams[i].Send(batch); err != nil {
			t.Fatal(err)
		}
	}
	answers := make([]admission.Answer, clients*each)
	for _, i := range rand.Perm(len(answers)) {
		answers[i] = <-store.owed
	}
	answers[0].To.(admission.BulkResponder).RespondAll(answers)
	if used, counted := f.budget.used.Load(), f.metrics.Writes.Histogram().Counts; used != 0 || sum(counted) != clients*each {
		t.Errorf("%d bytes of the budget are used, and the writes were counted as %v", used, counted)
	}
	for i, stream := range streams {
		for got := 0; got < each; {
			batch, err := stream.Recv()
			if err != nil {
				t.Fatal(err)
			}
			for _, resp := range batch.Responses {
				if got++; resp.Total != int64(i) {
					t.Fatalf("stream %d got an answer for stream %d", i, resp.Total)
				}
			}
		}
		if err := stream.Send(batchOf(each, false)); err != nil || f.collect(stream, each)["OK"] != each {
			t.Fatalf("stream %d was not answered its reads: %v", i, err)
		}
	}
}

func sum(counts []uint64) (all uint64) {
	for _, n := range counts {
		all += n
	}
	return all
}
