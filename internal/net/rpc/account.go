package rpc

import "github.com/seamkv/seam/internal/base/memory"

const (
	// callBytes is what an open stream takes, and goroutineBytes what a handler adds to it.
	callBytes      = 512
	goroutineBytes = 8 << 10
	// A request that is started inline takes inlineBytes and inlineWeight times its size, until it is answered.
	inlineBytes, inlineWeight = 2 << 10, 4
	// settleBytes is how far the account may lag, so that most calls do not touch it.
	settleBytes = 16 << 10
	// fewCalls may be open even on a connection that crowds the pool, so that one stream does not stop the rest.
	fewCalls = 16
)

// ledger is what a connection holds. It belongs to conn.mu.
type ledger struct {
	account *memory.Account
	held    int64
	// These are yet to be told to the account.
	charged, released int64
	// announced is the whole size of the unary requests that are arriving. It only limits
	// how many of them this connection may send at once, so a false size hurts nobody else.
	announced int64
	// These are the parts of held for the output, and for what the reader has fetched.
	output, fetched int
}

// hold counts bytes that the connection has come to hold, or let go of. It runs under mu.
func (c *conn) hold(n int) {
	l := &c.ledger
	if n < 0 {
		l.released -= int64(n)
		c.deaf = c.deaf && c.crowds()
	} else {
		l.charged += int64(n)
	}
	if l.held += int64(n); max(l.charged, l.released) < settleBytes && (l.held > 0 || n == 0) {
		return
	}
	if l.released > 0 {
		l.account.Release(l.released)
	}
	l.account.Charge(l.charged)
	l.charged, l.released = 0, 0
}

// holdNow brings one part of what is held up to date. It runs under mu.
func (c *conn) holdNow(part *int, now int) {
	if now < settleBytes {
		now = 0 // so much is counted with the connection itself
	}
	c.hold(now - *part)
	*part = now
}

// holdFetched counts what the reader has fetched ahead, and reports whether it may fetch more. Reading
// ahead can be done without, so it must never be why connections are dropped, or go on after this one was.
func (c *conn) holdFetched(size int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.holdNow(&c.ledger.fetched, size)
	return c.ctx.Err() == nil && c.ledger.account.Roomy()
}

// crowds reports whether the connection should be given no more. It runs under mu.
func (c *conn) crowds() bool { return c.ledger.account.CrowdedBy(c.ledger.held) }

// deafen follows the loss of a response. The other calls of its method would likely lose
// theirs too, after work that costs far more than asking for it did. It runs under mu.
func (c *conn) deafen(m *method) {
	if c.deaf {
		return
	}
	c.deaf = true
	for _, call := range c.calls {
		if call.method == m && !call.answering && !call.changes {
			call.finish(errNotReading)
		}
	}
}

// holdWhileRunning counts bytes until the call's handler ends. It runs under mu.
func (call *Call) holdWhileRunning(n int) {
	call.weight += n
	call.c.hold(n)
}

// stopRunning runs under mu.
func (call *Call) stopRunning() {
	call.c.running--
	call.holdWhileRunning(-call.weight)
}

// announce notes the size of a unary request, or with 0 that it is no longer arriving. It runs under mu.
func (call *Call) announce(size int) {
	call.c.ledger.announced += int64(size - call.announced)
	call.announced = size
}

// mayGrow reports whether a unary request of some size may take more memory. It runs under mu.
func (call *Call) mayGrow(size int) bool {
	l := &call.c.ledger
	if size <= smallMessage {
		return true
	}
	if call.announced == 0 {
		// To refuse at the start wastes no transfer.
		if l.announced > 0 && l.announced+int64(size) > l.account.Limit()/2 || call.c.crowds() {
			l.account.NoteRefusal()
			return false
		}
		call.announce(size)
	}
	return true
}
