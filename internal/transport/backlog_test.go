package transport

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestBacklogTimesTheSocketAndNotTheClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var unread int
		b := backlog{unread: func() int { return unread }}
		for _, step := range []struct {
			name         string
			after        time.Duration
			read, unread int
			want         time.Duration
		}{
			{"a burst arrives", time.Hour, 10, 20, 0},
			{"it is read slowly", time.Second, 10, 30, time.Second},
			{"the mark is reached", time.Second, 10, 20, 2 * time.Second},
			{"the reader catches up", markEvery, 20, 0, markEvery},
			{"another burst, after a lull", time.Hour, 10, 20, 0},
		} {
			time.Sleep(step.after)
			unread = step.unread
			if b.noteRead(step.read); b.Waited() != step.want {
				t.Errorf("%s: waited %v, want %v", step.name, b.Waited(), step.want)
			}
		}
	})
}
