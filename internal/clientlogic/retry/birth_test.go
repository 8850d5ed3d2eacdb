package retry

import (
	"testing"

	"github.com/seamkv/seam/api/seampb"
)

// A range whose time ran ahead says when to be born. Only a write that cannot have been applied may listen.
func TestWriteIsBornAgainWhenItsRangeSays(t *testing.T) {
	for _, c := range []struct {
		doubt   bool
		verdict Verdict
		born    int64
	}{{false, Again, 900}, {true, Unknown, 10}} {
		var s State
		request := &seampb.Request{Write: new(seampb.Write)}
		if s.Prepare(request.Write, 10); c.doubt {
			s.Unanswered(request)
		}
		verdict := s.Failed(request, &seampb.Error{Code: seampb.Error_BAD_BIRTH, GoodBirth: 900})
		if s.Prepare(request.Write, 20); verdict != c.verdict || request.Write.Born != c.born {
			t.Errorf("%+v: the verdict is %v, and the birth %d", c, verdict, request.Write.Born)
		}
	}
}
