package server

import (
	"io"
	"time"
)

// signEvery is well within the silence for which a client gives a node up.
const signEvery = 100 * time.Millisecond

// A trickle reads a connection. While a frame comes slowly it sends signs of life, since the client's pings are behind that frame.
type trickle struct {
	from io.Reader
	st   *stream
	// signed is when the frame's first bytes came, or the last sign was sent. It is 0 before then.
	signed time.Duration
}

// begin comes before each frame.
func (t *trickle) begin(st *stream) { t.st, t.signed = st, 0 }

func (t *trickle) Read(p []byte) (int, error) {
	n, err := t.from.Read(p)
	if t.st == nil || n == 0 {
		return n, err
	}
	if now := time.Since(t.st.s.epoch); t.signed == 0 {
		t.signed = now
	} else if now-t.signed >= signEvery {
		t.st.mu.Lock()
		t.signed, t.st.pinged = now, true
		t.st.mu.Unlock()
		signal(t.st.wake)
	}
	return n, err
}
