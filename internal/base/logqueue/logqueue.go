// Package logqueue keeps a log that nobody reads from stopping those who write it.
package logqueue

import (
	"bytes"
	"io"
	"sync"
	"time"
)

const (
	// maxBytes of lines may wait. Later ones are dropped.
	maxBytes = 1 << 20
	// A line that finds the queue empty is waited for this long, so that a crash loses nothing of a log that is being read.
	writeWait = 10 * time.Millisecond
)

// Writer passes whole lines on, in order. It is safe for concurrent use.
type Writer struct {
	to     io.Writer
	report func(dropped int)

	mu      sync.Mutex
	waiting bytes.Buffer
	dropped int
	// emptied is nil while nothing is being written.
	emptied chan struct{}
}

// New returns a writer that calls report, which may write to it, once it has caught up after dropping lines.
func New(to io.Writer, report func(dropped int)) *Writer { return &Writer{to: to, report: report} }

// Write takes one line, and never fails.
func (w *Writer) Write(line []byte) (int, error) {
	w.mu.Lock()
	if w.waiting.Len() < maxBytes {
		w.waiting.Write(line)
	} else {
		w.dropped++
	}
	idle := w.emptied == nil
	if idle {
		w.emptied = make(chan struct{})
		go w.drain()
	}
	w.mu.Unlock()
	if idle {
		w.Flush(writeWait)
	}
	return len(line), nil
}

// Flush waits until every line has been written, or the time is up.
func (w *Writer) Flush(within time.Duration) {
	w.mu.Lock()
	emptied := w.emptied
	w.mu.Unlock()
	if emptied != nil {
		select {
		case <-emptied:
		case <-time.After(within):
		}
	}
}

func (w *Writer) drain() {
	for {
		w.mu.Lock()
		lines, dropped := w.waiting.Bytes(), w.dropped
		w.waiting, w.dropped = bytes.Buffer{}, 0
		if len(lines) == 0 {
			close(w.emptied)
			w.emptied = nil
			w.mu.Unlock()
			return
		}
		w.mu.Unlock()
		_, _ = w.to.Write(lines) // there is nowhere to say that it failed
		if dropped > 0 {
			w.report(dropped)
		}
	}
}
