package transport

import "time"

// markEvery bounds how often a socket is asked what it holds.
const markEvery = 10 * time.Millisecond

// backlog tells how long a client's bytes wait in the socket. It marks the last
// byte that has arrived, and times how long that takes to be read. Only the
// connection's reader may use it.
type backlog struct {
	unread func() int
	// ahead is how many bytes are yet to be read, up to the mark.
	ahead    int
	markedAt time.Time
	// last is how long the mark before this one took.
	last time.Duration
}

func (b *backlog) noteRead(bytes int) {
	marked := b.ahead > 0
	if b.ahead = max(b.ahead-bytes, 0); b.ahead > 0 {
		return
	}
	age := time.Since(b.markedAt)
	if b.last = 0; marked {
		b.last = age
	}
	if age >= markEvery {
		b.ahead, b.markedAt = b.unread(), time.Now()
	}
}

// Waited is about how long what has just been read was in the socket.
func (b *backlog) Waited() time.Duration {
	if b.ahead == 0 {
		return b.last
	}
	return max(b.last, time.Since(b.markedAt))
}
