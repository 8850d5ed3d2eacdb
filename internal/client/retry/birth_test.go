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
		if s.Prepare(request.Write, 10, 0); c.doubt {
			s.Unanswered(request)
		}
		verdict := s.Failed(request, &seampb.Error{Code: seampb.Error_BAD_BIRTH, GoodBirth: 900})
		if s.Prepare(request.Write, 20, 10); verdict != c.verdict || request.Write.Born != c.born {
			t.Errorf("%+v: the verdict is %v, and the birth %d", c, verdict, request.Write.Born)
		}
	}
}

// Otherwise a repeat that was made in time would pass for a new call, once its request ID was forgotten.
func TestNamedWriteKeepsTheAgeOfItsCall(t *testing.T) {
	var s State
	request := &seampb.Request{Write: &seampb.Write{RequestId: []byte("rent")}}
	tooOld := &seampb.Error{Code: seampb.Error_BAD_BIRTH, GoodBirth: 900}
	s.Prepare(request.Write, 10, 0)
	first := s.Failed(request, tooOld)
	s.Prepare(request.Write, 510, 500)
	if second := s.Failed(request, tooOld); first != Again || request.Write.Born != 400 || second != Unknown {
		t.Errorf("the verdicts are %v and %v, and the second birth is %d", first, second, request.Write.Born)
	}
}

// A range calls a negative birth invalid, and a caller takes that for the final answer, even to a repeat.
func TestNamedWriteHasAValidBirthBeforeItsNodeKnowsTheTime(t *testing.T) {
	w := &seampb.Write{RequestId: []byte("rent")}
	if new(State).Prepare(w, 1, 500); w.Born <= 0 {
		t.Errorf("its birth is %d", w.Born)
	}
}

// The nodes of a cluster that is being restored take up the backup's time one by one. One that
// refused a load's birth after a lost answer would end the restore.
func TestLoadHasNoBirth(t *testing.T) {
	var s State
	request := &seampb.Request{Write: &seampb.Write{Load: new(seampb.Load), Born: 900}}
	s.Unanswered(request)
	if s.Prepare(request.Write, 900, 0); request.Write.Born != 0 {
		t.Errorf("its birth is %d", request.Write.Born)
	}
}
