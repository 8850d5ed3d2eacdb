package server

import (
	"bufio"
	"bytes"
	"io"
	"testing"
	"time"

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
