package server

import (
	"sync/atomic"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/serve/meter"
)

// Metrics counts what the server has done. It is updated as it is read.
type Metrics struct {
	// Reads and Writes time requests from their arrival to the store's answer.
	// Steps are those of coordinators, which no caller waits for alone.
	Reads, Writes, Steps meter.Latencies
	Transactions         meter.Transactions
	// Overloaded counts requests that were refused before they reached the store.
	Overloaded atomic.Uint64
	// Failed counts those that the store could not serve. A redirection is no failure.
	Failed  atomic.Uint64
	Streams atomic.Int64
	// Rests counts the times that a stream was left unread, so that its requests would gather.
	Rests atomic.Uint64
	// Connections is how many clients have, and TurnedAway counts those that were one too many.
	Connections atomic.Int64
	TurnedAway  atomic.Uint64
}

// Metrics returns the server's counters.
func (s *Server) Metrics() *Metrics { return &s.metrics }

// Activity has the counts that the server keeps itself, and so outlast a store.
func (s *Server) Activity() *seampb.Activity {
	m := &s.metrics
	a := &seampb.Activity{ReadSeconds: m.Reads.Histogram(), WriteSeconds: m.Writes.Histogram(), Errors: m.Overloaded.Load() + m.Failed.Load()}
	m.Transactions.Describe(a)
	return a
}
