package txn

import (
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

// agingWorld is a world whose cluster's clock moves.
type agingWorld struct{ *world }

func (w agingWorld) Now() int64 { return 1 + int64(w.now) }

// Each call has the time for one attempt, which is slow.
func TestRepeatKeepsItsAgeAndAsksForMorePatience(t *testing.T) {
	w := &world{last: map[string]*seampb.Write{}}
	co, named := New(agingWorld{w}), parse(t, transfer+` request_id: "b1"`)
	for range 6 {
		w.answers = map[string]func() (*seampb.Response, error){"commit b": func() (*seampb.Response, error) {
			w.now += 2 * time.Second
			return nil, ErrUnknownOutcome
		}}
		w.run(co, named)
	}
	if last := w.last["prepare a"].Txn; last.Since != 1 || time.Duration(last.Patience) < 2*time.Second {
		t.Errorf("the last repeat dates from %v, and asks for %v", time.Duration(last.Since), time.Duration(last.Patience))
	}
	w.run(co, named)
	if w.run(co, named); w.last["prepare a"].Txn.Since == 1 {
		t.Error("a transaction that was answered is still remembered")
	}
}
