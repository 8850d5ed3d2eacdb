package server

import "cmp"

// answer follows each batch, so that its words and quick responses share a packet. For a small
// batch, waking the sender's thread would cost more than all the rest.
func (st *stream) answer(conn batches) error {
	st.mu.Lock()
	held, waiting := st.holding && st.ending == nil, st.pinged || len(st.queue)+len(st.words) > 0
	st.holding = false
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
	batch := &st.batch
	st.mu.Lock()
	st.taken, st.queue = st.queue, st.taken[:0]
	batch.Words, st.words = st.words, batch.Words[:0]
	pinged := st.pinged
	if st.pinged = false; st.inFlight == 0 {
		ending = st.ending
	}
	st.mu.Unlock()

	defer clear(st.taken)
	for rest := st.taken; len(rest)+len(batch.Words) > 0 || pinged; pinged = false {
		size := int64(len(batch.Words)) * wordSize
		for batch.Responses = batch.Responses[:0]; len(rest) > 0 && size < responseBatchBytes; rest = rest[1:] {
			batch.Responses, size = append(batch.Responses, rest[0].Response), size+rest[0].size
		}
		lagging, slow := st.s.behind()
		batch.Now, batch.Avoid, batch.Slow = st.s.sureTime(), st.s.Draining() || lagging, slow
		if batch.Cluster, batch.Process = "", nil; pinged {
			batch.Cluster, batch.Process = st.s.introduce()
		}
		if err := conn.Send(batch); err != nil {
			return nil, err
		}
		clear(batch.Responses)
		clear(batch.Words)
		batch.Words = batch.Words[:0]
		st.sent(size)
	}
	return ending, nil
}

func (st *stream) sent(size int64) {
	st.mu.Lock()
	defer st.mu.Unlock()
	if !st.ended { // or discard has counted it
		st.backlog -= size
		st.account.Release(size)
	}
	signal(st.room)
}
