package client

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

const (
	// A node that has owed a word for this much longer than twice its usual time is asked for no more.
	wordOverdue = 20 * time.Millisecond
	// Each batch of words makes up one part in delayMemory of the usual time.
	delayMemory = 8
)

var errWordOutOfTurn = errors.New("a word came out of turn")

// questions is what a connection has asked its node as a witness, oldest first. It
// is guarded by conn.mu, but for the atomics.
type questions struct {
	asked []asking
	// last is the latest question. Its tag counts them.
	last seampb.Question

	// usual is how long an answer takes, or 0 until the connection is open.
	usual atomic.Int64
	// owedSince is when the oldest was asked, or 0 if there is none.
	owedSince atomic.Int64
}

type asking struct {
	by *inquiry
	at time.Duration
}

// ask sends a question, and reports whether it could.
func (cn *conn) ask(q *inquiry, sender *Batch) bool {
	cn.mu.Lock()
	defer cn.mu.Unlock()
	if cn.closed != nil || !cn.open || cn.unsent() >= maxQueueBytes {
		return false
	}
	qs, now := &cn.questions, cn.n.c.clock.mono()
	if qs.asked = append(qs.asked, asking{q, now}); len(qs.asked) == 1 {
		qs.owedSince.Store(int64(now))
	}
	qs.last.Tag, qs.last.Range = qs.last.Tag+1, q.rangeID
	cn.encode(questionsField, &qs.last, qs.last.SizeVT(), sender)
	return true
}

// delay estimates how long the next answer will take, unless none should be asked for.
func (qs *questions) delay(now time.Duration) (delay time.Duration, ok bool) {
	usual, owed := time.Duration(qs.usual.Load()), time.Duration(0)
	if since := qs.owedSince.Load(); since != 0 {
		owed = now - time.Duration(since)
	}
	return max(usual, owed), usual != 0 && owed < 2*usual+wordOverdue
}

// answered appends those who asked for some words. A word that was repeated on its way
// may be older than the read that it would be taken for, so each must be in its turn.
func (qs *questions) answered(askers []*inquiry, words []*seampb.Word, c *Client) ([]*inquiry, error) {
	if len(words) == 0 {
		return askers, nil
	}
	first := qs.last.Tag + 1 - uint64(len(qs.asked))
	for i, word := range words {
		if i == len(qs.asked) || word.Tag != first+uint64(i) {
			return nil, errWordOutOfTurn
		}
		askers = append(askers, qs.asked[i].by)
	}
	usual := qs.usual.Load()
	qs.usual.Store(max(usual+(int64(c.clock.mono()-qs.asked[0].at)-usual)/delayMemory, 1))
	var oldest time.Duration
	if qs.asked = slices.Delete(qs.asked, 0, len(words)); len(qs.asked) > 0 {
		oldest = qs.asked[0].at
	}
	qs.owedSince.Store(int64(oldest))
	return askers, nil
}

func (qs *questions) takeAll() []asking {
	asked := qs.asked
	qs.asked = nil
	return asked
}
