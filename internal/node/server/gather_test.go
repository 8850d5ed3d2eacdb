package server

import (
	"bufio"
	"bytes"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/memory"
	"github.com/seamkv/seam/internal/net/frame"
)

func TestBatchesThatWaitAreTakenTogether(t *testing.T) {
	var sent []byte
	for i, requests := range []int{3, 0, 4, 5} {
		batch := batchOf(requests, false)
		batch.Sequence = uint64(i + 1)
		sent = frame.Batch.Append(sent, batch)
	}
	// The end of the last is still on its way.
	arriving := io.MultiReader(bytes.NewReader(sent[:len(sent)-1]), bytes.NewReader(sent[len(sent)-1:]))
	g := gatherer{conn: &framed{account: memory.NewPool(testBudget, 1).Open("", false, nil, time.Now()), s: newFixture(t, 0).Server, in: bufio.NewReader(arriving)}}
	for _, want := range []int{7, 5} {
		if batch, pinged, err := g.next(); err != nil || len(batch.Requests) != want || pinged != (want == 7) {
			t.Fatalf("got %d requests and not %d, pinged %v, %v", len(batch.GetRequests()), want, pinged, err)
		}
	}
}

// The reader may have to wait with what it has gathered, if the client reads none of its words.
func TestGatheredBatchesStayCharged(t *testing.T) {
	for name, sizes := range map[string][]int{"a large one and a small one": {20_000, 1}, "many small ones": slices.Repeat([]int{100}, 100)} {
		var sent []byte
		questions := 0
		for _, n := range sizes {
			questions += n
			sent = frame.Batch.Append(sent, &seampb.RequestBatch{Questions: slices.Repeat([]*seampb.Question{{}}, n)})
		}
		account := memory.NewPool(1<<30, 1).Open("", false, nil, time.Now())
		g := gatherer{conn: &framed{s: newFixture(t, 0).Server, ctx: t.Context(), cancel: func() {}, account: account, in: bufio.NewReaderSize(bytes.NewReader(sent), readBuffer)}}
		batch, _, err := g.next()
		if err != nil {
			t.Fatal(err)
		}
		if n := int64(len(batch.Questions)); account.Held() < n*partBytes-memory.ConnectionBytes {
			t.Errorf("%s: %d of %d questions are in hand, and %d bytes are charged", name, n, questions, account.Held())
		}
		for err == nil {
			_, _, err = g.next()
		}
		if held := account.Held(); held != 0 {
			t.Errorf("%s: %d bytes stay charged", name, held)
		}
	}
}
