package admin

import (
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

func TestSamplesAreSummedWhateverTheirPhase(t *testing.T) {
	var answers []*seampb.HistoryResponse
	for node := range 3 {
		answer := new(seampb.HistoryResponse)
		for i := range 100 { // each drifts through the periods at its own pace
			at := time.Hour + time.Duration(i)*(period+time.Duration(node)*time.Second/10) + time.Duration(node)*7*time.Second
			answer.Samples = append(answer.Samples, &seampb.Sample{Time: int64(at), Writes: 10, WriteP99: float32(node)})
		}
		answers = append(answers, answer)
	}
	sums := sumSamples(append(answers, nil))
	for _, sum := range sums[1 : len(sums)-1] {
		if sum.Writes != 30 || sum.WriteP99 != 2 {
			t.Errorf("got %v", sum)
		}
	}
}

func TestWhatManyNodesSawIsOneEvent(t *testing.T) {
	event := func(at time.Duration, level, message, node string) *Event {
		return &Event{&seampb.Event{Time: int64(at), Level: level, Message: message}, []string{node}}
	}
	events := []*Event{event(0, "warn", "silent", "a"), event(time.Second, "warn", "silent", "b"), event(time.Minute, "warn", "silent", "c")}
	for i := range 2 * maxEvents {
		events = append(events, event(time.Hour+time.Duration(i), "info", "snapshot", "a"))
	}
	if got := foldEvents(events); len(got) != maxEvents || len(got[0].Nodes) != 2 || got[1].Nodes[0] != "c" {
		t.Errorf("%d events, beginning with %v and %v", len(got), got[0], got[1])
	}
}
