package transactions

import (
	"slices"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

func TestRemindersOfOneSessionGoTogether(t *testing.T) {
	sent, answers, told := make(chan string), make(chan bool), make(chan bool, 10)
	r := reminders{waiting: map[sessionName][]reminder{}, send: func(one *seampb.Reminder, _ time.Duration) bool {
		sent <- string(one.Parts)
		return <-answers
	}}
	add := func(parts string) {
		r.add(&seampb.Reminder{Session: new(seampb.Session), Parts: []byte(parts)}, time.Second, func(keep bool) { told <- keep })
	}
	add("a")
	first := <-sent
	add("b")
	add("c")
	answers <- true
	second := <-sent
	add("d")
	answers <- false
	if kept := []bool{<-told, <-told, <-told, <-told}; first != "a" || second != "bc" || !slices.Equal(kept, []bool{true, false, false, false}) {
		t.Errorf("it sent %q and %q, and told %v", first, second, kept)
	}
}
