package server

import (
	"cmp"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

// answer follows each batch, so that its words and quick responses share a packet. For a small
// batch, waking the sender's thread would cost more than all the rest.
func (st *stream) answer(conn batches) error {
	st.mu.Lock()
	held, waiting := st.holding && st.ending == nil, st.pinged || st.queued()
	st.holding = false
	st.holdFor(0)
	st.mu.Unlock()
	switch {
	case !waiting:
	case held && !st.s.hung() && st.sending.TryLock():
		defer st.sending.Unlock()
		ending, err := st.flush(conn)
		return cmp.Or(err, ending)
	default:
		signal(st.wake)
	}
	return nil
}

// send is the sender, which takes whatever the reader does not.
func (st *stream) send(conn batches) error {
	for {
		select {
		case <-st.wake:
		case <-conn.Context().Done():
			return conn.Context().Err()
		}
		if st.s.hung() {
			return errHung // the client then sends elsewhere what the store is sitting on
		}
		st.sending.Lock()
		ending, err := st.flush(conn)
		st.sending.Unlock()
		if err = cmp.Or(err, ending); err != nil {
			return err
		}
	}
}

// flush runs under sending, and sends all that has gathered. If that is the last, it says why.
func (st *stream) flush(conn batches) (ending, err error) {
	st.mu.Lock()
	st.taken, st.full = st.full, st.taken[:0]
	if st.open != nil {
		st.taken, st.open = append(st.taken, st.open), nil
	}
	st.cork.Wrote(time.Since(st.s.epoch))
	pinged := st.pinged
	if st.pinged, st.woken = false, false; st.inFlight == 0 {
		ending = st.ending
	}
	st.mu.Unlock()

	if pinged && len(st.taken) == 0 {
		st.taken = append(st.taken, newChunk(0))
	}
	defer clear(st.taken)
	for i, c := range st.taken {
		st.s.describe(&st.trailer, pinged && i == 0)
		c.data, _ = codec{}.Append(c.data, &st.trailer)
		if err := conn.send(c.data); err != nil {
			return nil, err
		}
		st.sent(c.charged)
		c.release()
		st.taken[i] = nil
	}
	return ending, nil
}

// describe fills in what a batch says of the node.
func (s *Server) describe(batch *seampb.ResponseBatch, pinged bool) {
	*batch = seampb.ResponseBatch{Avoid: s.Draining()}
	s.withStore(func(st Store) {
		// A store that lags still leads what it leads. Avoid would send each such call to another node first.
		batch.Now, batch.Slow = sureTimeOf(st), st.Slow() || st.Lagging()
	})
	if pinged {
		batch.Cluster, batch.Process = s.introduce()
	}
}

func (st *stream) sent(size int64) {
	st.mu.Lock()
	defer st.mu.Unlock()
	if !st.ended { // or discard has counted it
		st.backlog -= size
		st.account.Release(size)
	}
	signal(st.drained)
}
