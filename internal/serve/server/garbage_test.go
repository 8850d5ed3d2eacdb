//go:build !race

package server

import (
	"bytes"
	"io"
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/arena"
	"github.com/seamkv/seam/internal/net/frame"
)

// thriftyStore answers as a store does, from memory that it uses again.
type thriftyStore struct {
	fakeStore
	answered int
}

func (s *thriftyStore) Submit(reqs []arena.Request, to Responder) {
	for _, req := range reqs {
		reply := req.Arena.Reply()
		reply.Response.Tag, reply.Response.Item = req.Tag, &reply.Item
		to.Respond(&reply.Response)
		req.Arena.Release()
		s.answered++
	}
}

type discarding struct{ *framed }

func (discarding) send([]byte) error { return nil }

func TestGroupOfPlainRequestsAllocatesOnlyItsTickets(t *testing.T) {
	batch := batchOf(readGroup/2, false)
	for range readGroup / 2 {
		swap := &seampb.Mutation{Kind: seampb.Mutation_PUT, Value: make([]byte, 200), Conditions: []*seampb.Condition{{Value: make([]byte, 200)}}}
		batch.Requests = append(batch.Requests, &seampb.Request{Write: &seampb.Write{Key: []byte("key"), Mutation: swap}})
		batch.Questions = append(batch.Questions, &seampb.Question{Range: 1})
	}
	f, store, sent, socket := newFixture(t, 0), new(thriftyStore), frame.Batch.Append(nil, batch), new(bytes.Reader)
	f.Attach(store, nil)
	in, conn := f.reading(t.Context(), socket)
	in.framed = true
	// The count is of the whole process. So many runs outweigh what other goroutines allocate meanwhile.
	const runs, tickets = 10_000, 2
	objects := testing.AllocsPerRun(runs, func() {
		socket.Reset(sent)
		if err := in.run(discarding{conn}); err != io.EOF {
			t.Fatal(err)
		}
	})
	if objects > tickets || store.answered != (runs+1)*readGroup || in.st.backlog != 0 {
		t.Errorf("a batch allocates %v objects; %d requests were answered, and %d bytes are unsent", objects, store.answered, in.st.backlog)
	}
}
