package transactions

import (
	"slices"
	"sync"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

// mostMerged is the size at which a reminder takes no more locks.
const mostMerged = 256 << 10

// reminders has a store send one plain reminder at a time for each session. When rounds are slow, every record
// of every coordinator comes due in each, and a call apiece would only make them slower.
type reminders struct {
	// send asks the coordinator, and returns whether it keeps the session.
	send func(*seampb.Reminder, time.Duration) (keep bool)

	mu sync.Mutex
	// waiting has an entry for each session whose reminder is under way.
	waiting map[sessionName][]reminder
}

type sessionName struct {
	nonce  uint64
	opened int64
}

type reminder struct {
	*seampb.Reminder
	timeout time.Duration
	then    func(keep bool)
}

// add does not block. Those that come while another is under way go together after it, unless the session is not kept.
func (r *reminders) add(one *seampb.Reminder, timeout time.Duration, then func(keep bool)) {
	name := sessionName{one.Session.Nonce, one.Session.Opened}
	r.mu.Lock()
	defer r.mu.Unlock()
	list, underWay := r.waiting[name]
	if r.waiting[name] = append(list, reminder{one, timeout, then}); !underWay {
		go r.sendAll(name)
	}
}

func (r *reminders) sendAll(name sessionName) {
	for keep := true; ; {
		merged, taken := r.take(name)
		if merged == nil {
			return
		}
		keep = keep && r.send(merged, taken[0].timeout)
		for _, one := range taken {
			one.then(keep)
		}
	}
}

// take returns nil once none is left.
func (r *reminders) take(name sessionName) (*seampb.Reminder, []reminder) {
	r.mu.Lock()
	defer r.mu.Unlock()
	list := r.waiting[name]
	if len(list) == 0 {
		delete(r.waiting, name)
		return nil, nil
	}
	merged, n := &seampb.Reminder{Session: list[0].Session, Parts: slices.Clip(list[0].Parts)}, 1
	for ; n < len(list) && len(merged.Parts)+len(list[n].Parts) <= mostMerged; n++ {
		merged.Parts = append(merged.Parts, list[n].Parts...)
	}
	r.waiting[name] = list[n:]
	return merged, list[:n]
}
