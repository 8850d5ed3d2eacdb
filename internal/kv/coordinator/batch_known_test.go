//go:build knownbugs

package coordinator

import (
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/testing/knownbug"
)

// The ID that a client makes up has a record too, which must fit in the Commit.
func TestLargeTransactionWithNoRequestIDMayReadItsShare(t *testing.T) {
	if knownbug.Shows(t, "large-puts-beside-large-reads") { // every time
		return
	}
	c := newAnswering()
	c.value = make([]byte, 800<<10)
	request := &seampb.Txn{RequestId: []byte("id"), Generated: true, Date: c.Now(), Whole: true}
	for _, key := range []string{"a", "b", "c"} {
		request.Then = append(request.Then, &seampb.Step{Kind: seampb.Step_PUT, Key: []byte(key), Value: c.value})
	}
	request.Then = append(request.Then, &seampb.Step{Key: []byte("d"), WantValue: true}, &seampb.Step{Key: []byte("e"), WantValue: true})
	own := c.submitAs(t, 0, request)
	if c.runFor(time.Second); own.outcome == nil || own.outcome.Declined() != nil {
		t.Errorf("it was declined (%v)", own.err)
	}
}
