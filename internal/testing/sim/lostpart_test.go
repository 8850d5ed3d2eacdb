package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

// status asks about a transaction's request ID as a node does.
func (co *Coordinator) status(id []byte) (state seampb.RequestStatus_State) {
	c := co.c
	question := c.newCall(&seampb.Request{Write: &seampb.Write{Key: id, Mutation: new(seampb.Mutation), Asks: true}}, nil)
	question.attempt()
	co.logic.Prove(question.Wait().Request, false, func(r *seampb.Response) { state = r.Request.GetState() })
	co.advanceBy(c.now)
	c.RunFor(time.Second)
	return state
}

func TestRecordAnswersNobodyBeforeItsLostPartIsFound(t *testing.T) {
	t.Parallel()
	c := startStillWith(Config{Seed: 1}, "a", "m")
	defer c.Close()
	_, archive, _, _ := c.loseALock(t)
	other := c.NewCoordinator("Y")
	if r := other.TransactUnjudged(archive, time.Second, nil).Wait(); r.Error.GetCode() != seampb.Error_FORGOTTEN {
		t.Errorf("the span was never deleted, and a repeat got %v", r)
	}
	if state := other.status(archive.RequestId); state != seampb.RequestStatus_UNKNOWN || c.Err() != nil {
		t.Errorf("its status is %v (%v)", state, c.Err())
	}
}

// One question searches only so many keys, and here more than that lie before the one that tells.
func TestProofOfASpanDeleteGoesOnPastManyLaterKeys(t *testing.T) {
	t.Parallel()
	c := startStillWith(Config{Seed: 1}, "a", "m")
	defer c.Close()
	other := c.NewCoordinator("Y")
	done := &seampb.Txn{RequestId: []byte("c"), Then: []*seampb.Step{{Kind: seampb.Step_DELETE, Key: []byte("m"), End: []byte("x")}}}
	other.TransactUnjudged(done, time.Minute, nil).Wait()
	_, lost, _, _ := c.loseALockOf(t, "m")
	for i := range 25 {
		later := new(seampb.Txn)
		for j := range 90 {
			later.Then = append(later.Then, adding(fmt.Sprint("m", i, "/", j)).Then...)
		}
		if r := other.TransactUnjudged(later, time.Minute, nil).Wait(); r.Error != nil {
			t.Fatal(r)
		}
	}
	if state := other.status(lost.RequestId); state != seampb.RequestStatus_UNKNOWN {
		t.Errorf("the span was never deleted, and the status is %v", state)
	}
	if r := other.TransactUnjudged(lost, time.Second, nil).Wait(); r.Error.GetCode() != seampb.Error_FORGOTTEN {
		t.Errorf("the span was never deleted, and a repeat got %v", r)
	}
	if state := other.status(done.RequestId); state != seampb.RequestStatus_APPLIED || c.Err() != nil {
		t.Errorf("the status of a delete that has applied is %v (%v)", state, c.Err())
	}
}

func TestRecordAnswersThoughItsKeysHaveChangedSince(t *testing.T) {
	t.Parallel()
	c := startStillWith(Config{Seed: 1}, "a", "m")
	defer c.Close()
	co, archive := c.NewCoordinator("X"), adding("c")
	archive.RequestId, archive.Then = []byte("b"), append(archive.Then, &seampb.Step{Kind: seampb.Step_DELETE, Key: []byte("d"), End: []byte("l")})
	for _, request := range []*seampb.Txn{adding("e"), archive, adding("c"), adding("e"), archive} {
		if r := co.TransactUnjudged(request, time.Minute, nil).Wait(); r.Error != nil {
			t.Fatal(r)
		}
	}
	if state := co.status(archive.RequestId); state != seampb.RequestStatus_APPLIED || c.Err() != nil {
		t.Errorf("its status is %v (%v)", state, c.Err())
	}
}

func TestCrowdOfRepeatsAsksEachRangeOnceAndNoneIsRefused(t *testing.T) {
	t.Parallel()
	c := startStillWith(Config{Seed: 1}, "a", "m")
	defer c.Close()
	c.LearnRoutes()
	co, payment := c.NewCoordinator("X"), &seampb.Txn{RequestId: []byte("b")}
	for _, key := range []string{"c", "n", "d", "o", "e", "p"} {
		payment.Then = append(payment.Then, adding(key).Then...)
	}
	co.TransactUnjudged(payment, time.Minute, nil).Wait()
	co.TransactUnjudged(&seampb.Txn{Then: payment.Then}, time.Minute, nil).Wait()
	questions, repeats := 0, make([]*Call, 500)
	c.HoldSteps(KeepStep, func(text string) bool {
		questions += strings.Count(text, " ask ")
		return false
	})
	for i := range repeats {
		repeats[i] = co.TransactUnjudged(payment, time.Minute, nil)
	}
	for _, repeat := range repeats {
		if r := repeat.Wait(); r.Error != nil {
			t.Fatal(r)
		}
	}
	if questions != 2*len(repeats) || c.Err() != nil {
		t.Errorf("they asked %d questions (%v)", questions, c.Err())
	}
}
