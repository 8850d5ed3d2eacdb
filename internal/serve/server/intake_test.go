package server

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/memory"
	"github.com/seamkv/seam/internal/kv/arena"
	"github.com/seamkv/seam/internal/net/certs"
	"github.com/seamkv/seam/internal/net/frame"
)

// reading returns the reader of a stream that has no sender.
func (f *fixture) reading(ctx context.Context, sent io.Reader) (*intake, *framed) {
	account := memory.NewPool(1<<30, 1).Open("", false, nil, time.Now())
	conn := &framed{s: f.Server, ctx: ctx, cancel: func() {}, account: account, in: bufio.NewReaderSize(sent, readBuffer)}
	st := &stream{s: f.Server, ctx: ctx, caller: f.self, grant: &certs.Grant{Role: certs.Admin}, account: account, turn: &conn.turn}
	return &intake{st: st}, conn
}

// groupStore notes the size of each group, and answers nothing.
type groupStore struct {
	fakeStore
	groups []int
}

func (s *groupStore) Submit(reqs []arena.Request, _ Responder) {
	s.groups = append(s.groups, len(reqs))
}

func TestBatchesThatWaitAreTakenTogether(t *testing.T) {
	var sent []byte
	for i, requests := range []int{3, 0, 4, 5} {
		batch := batchOf(requests, false)
		batch.Sequence = uint64(i + 1)
		sent = frame.Batch.Append(sent, batch)
	}
	f, store := newFixture(t, 0), new(groupStore)
	f.Attach(store, nil)
	// The end of the last is still on its way.
	in, conn := f.reading(t.Context(), io.MultiReader(bytes.NewReader(sent[:len(sent)-1]), bytes.NewReader(sent[len(sent)-1:])))
	if err := in.run(conn); err != io.EOF || !slices.Equal(store.groups, []int{7, 5}) || !in.st.pinged {
		t.Errorf("got groups of %v, pinged %v, %v", store.groups, in.st.pinged, err)
	}
}

func (*fakeStore) Witness(*seampb.Question, *seampb.Word) {}

// The reader has to wait if the client reads none of its words.
func TestReaderWaitsWithNothingDecodedInHand(t *testing.T) {
	const most = pauseBacklog + groupParts*wordSize
	for name, sizes := range map[string][]int{"large batches": {100_000, 100_000}, "small ones": slices.Repeat([]int{1000}, 200)} {
		var sent []byte
		for _, n := range sizes {
			sent = frame.Batch.Append(sent, &seampb.RequestBatch{Questions: slices.Repeat([]*seampb.Question{{}}, n)})
		}
		f := newFixture(t, 0)
		ctx, cancel := context.WithCancel(t.Context())
		in, conn := f.reading(ctx, bytes.NewReader(sent))
		ended := make(chan error)
		go func() { ended <- in.run(conn) }()
		f.eventually("the reader to pause", func() bool {
			in.st.mu.Lock()
			defer in.st.mu.Unlock()
			return in.st.backlog > pauseBacklog
		})
		cancel()
		if <-ended; in.st.backlog > most || cap(in.questions) > 2*groupParts {
			t.Errorf("%s: it queued %d bytes, and had room for %d questions", name, in.st.backlog, cap(in.questions))
		}
		if in.st.discard(); conn.account.Held() != 0 {
			t.Errorf("%s: %d bytes stay charged", name, conn.account.Held())
		}
	}
}
