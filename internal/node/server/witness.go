package server

import (
	"cmp"
	"context"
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

// witness queues the answers to questions. The caller must wake the sender.
func (st *stream) witness(ctx context.Context, batch *seampb.RequestBatch) error {
	for part := range slices.Chunk(batch.Questions, writeGroup) {
		if err := cmp.Or(st.awaitRoom(ctx), st.awaitTurn(batch)); err != nil {
			return err
		}
		words, size := st.s.Witness(part), int64(len(part))*wordSize
		st.mu.Lock()
		if !st.ended {
			st.words = append(st.words, words...)
			st.backlog += size
			st.account.Charge(size)
		}
		st.mu.Unlock()
	}
	return nil
}
