//go:build knownbugs

package txn

import (
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/testing/knownbug"
)

// The older goes first (R33), so one that is always the youngest may never get its keys.
func TestRepeatThroughAnotherClientKeepsItsAge(t *testing.T) {
	if knownbug.Shows(t, "repeat-begins-anew") {
		return
	}
	w := &world{last: map[string]*seampb.Write{}}
	named := parse(t, transfer+` request_id: "b1"`)
	for range 2 {
		w.answers = map[string]func() (*seampb.Response, error){"commit b": func() (*seampb.Response, error) {
			w.now += 2 * time.Second
			return nil, ErrUnknownOutcome
		}}
		w.run(New(agingWorld{w}), named)
	}
	if since := w.last["prepare a"].Txn.Since; since != 1 {
		t.Errorf("the repeat dates from %v", time.Duration(since))
	}
}
