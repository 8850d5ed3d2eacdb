package store

import (
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/readindex"
	"github.com/seamkv/seam/internal/kv/wire"
)

// currentRead submits a read, and returns where its answers are put.
func currentRead(s *steppedStore) *[]*seampb.Response {
	answers := new([]*seampb.Response)
	s.Submit([]*seampb.Request{{Read: &seampb.Read{Key: []byte("key")}}}, responder(func(r *seampb.Response) { *answers = append(*answers, r) }))
	return answers
}

func leaderWithKey(t *testing.T) (*stepped, *steppedStore) {
	c := newStepped(t)
	if !c.ask(put("key", "id")) {
		t.Fatal("the write failed")
	}
	c.run(10 * readindex.GatherFor)
	return c, c.stores[0]
}

// Peers that are far enough away are never prompt. The read once waited for the next tick.
func TestReadThatFindsNoVoterPromptIsAskedAboutWhenOneAnswers(t *testing.T) {
	c, s := leaderWithKey(t)
	first := currentRead(s)
	c.now += (readindex.OverdueAfter + readindex.GatherFor) / 2
	second := currentRead(s)
	c.runTasks()
	for _, answers := range [][]*seampb.Response{*first, *second} {
		if len(answers) != 1 || answers[0].Error != nil {
			t.Errorf("got %v", answers)
		}
	}
}

func TestReadIsNotConfirmedByARoundThatBeganBeforeIt(t *testing.T) {
	c, s := leaderWithKey(t)
	first := currentRead(s)
	c.tap = func(b *wire.Batch) { b.ReadIndexRequest = nil } // no later question arrives
	second := currentRead(s)
	c.runTasks()
	if len(*first) != 1 || len(*second) != 0 {
		t.Fatalf("got %v and %v", *first, *second)
	}
	c.run(2 * time.Second)
	if len(*first) != 1 || len(*second) != 1 || (*second)[0].Error == nil || (*second)[0].Error.Code != seampb.Error_UNAVAILABLE {
		t.Errorf("in the end, got %v and %v", *first, *second)
	}
}

// The second read finds the other voter asked too lately to be asked again, and no third comes.
func TestReadThatCountsOnAStalledVoterTurnsToTheOther(t *testing.T) {
	c, s := leaderWithKey(t)
	currentRead(s)
	c.runTasks()
	var stalled uint64
	c.tap = func(b *wire.Batch) {
		if b.ReadIndexRequest != nil && (stalled == 0 || stalled == b.To) {
			stalled, b.ReadIndexRequest = b.To, nil
		}
	}
	second := currentRead(s)
	c.runTasks()
	if len(*second) != 0 {
		t.Fatalf("both voters were asked at once: %v", *second)
	}
	c.run(2 * readindex.ChaseEvery)
	if len(*second) != 1 || (*second)[0].Error != nil {
		t.Errorf("got %v", *second)
	}
}

func TestClosingRefusesTheReadsThatAwaitConfirmation(t *testing.T) {
	c, s := leaderWithKey(t)
	c.tap = func(b *wire.Batch) { b.ReadIndexRequest = nil }
	asked, gathered := currentRead(s), currentRead(s)
	s.confirmer.Abandon()
	for _, answers := range [][]*seampb.Response{*asked, *gathered} {
		if len(answers) != 1 || answers[0].Error == nil {
			t.Errorf("got %v", answers)
		}
	}
}

// The second read lies in the memory of the first, which a slow voter's round still lists.
func TestLateAnswerAboutASettledReadConfirmsNoOther(t *testing.T) {
	c, s := leaderWithKey(t)
	var late *wire.Batch
	c.tap = func(b *wire.Batch) {
		if b.ReadIndexResponse != nil && late == nil {
			late, b.ReadIndexResponse = b.CloneVT(), nil
		}
	}
	first := currentRead(s)
	c.runTasks()
	if len(*first) != 1 || late == nil {
		t.Fatalf("the first read got %v, and the answer that was held back is %v", *first, late)
	}
	c.tap = func(b *wire.Batch) { b.ReadIndexRequest = nil } // no later question arrives
	second := currentRead(s)
	s.Receive(late)
	if c.runTasks(); len(*first) != 1 || len(*second) != 0 {
		t.Errorf("got %v and %v", *first, *second)
	}
}
