package server

import (
	"slices"

	"github.com/seamkv/seam/api/seampb"
)

// wordSize is about what a queued word takes.
const wordSize = 128

// Witness answers questions. It waits for nothing, so they need no admission.
func (s *Server) Witness(questions []*seampb.Question) []*seampb.Word {
	room, words := make([]seampb.Word, len(questions)), make([]*seampb.Word, len(questions))
	for i, q := range questions {
		room[i].Tag, words[i] = q.Tag, &room[i]
	}
	s.withStore(func(st Store) {
		for i, q := range questions {
			st.Witness(q, words[i])
		}
	})
	return words
}

// A question is a seampb.Question, without the memory that a message takes.
type question struct{ tag, rangeID uint64 }

// witness queues the answers to the group's questions.
func (in *intake) witness() {
	if len(in.questions) == 0 {
		return
	}
	in.words = slices.Grow(in.words[:0], len(in.questions))[:len(in.questions)]
	for i, q := range in.questions {
		in.words[i] = seampb.Word{Tag: q.tag}
	}
	st := in.st
	st.s.withStore(func(store Store) {
		for i, q := range in.questions {
			in.asked.Tag, in.asked.Range = q.tag, q.rangeID
			store.Witness(&in.asked, &in.words[i])
		}
	})
	st.mu.Lock()
	defer st.mu.Unlock()
	if !st.ended {
		for i := range in.words {
			st.encode(wordsField, &in.words[i], in.words[i].SizeVT(), wordSize)
			st.wakeSender()
		}
		st.account.Charge(int64(len(in.words)) * wordSize)
	}
}
