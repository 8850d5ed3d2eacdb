package rpc

import "context"

type turnsKey struct{}

// WithTurns returns the context of a connection that works on what it receives only while it has a place in turns. The
// scheduler is fair among goroutines, so otherwise each connection that is never idle would buy a further share of the processor.
func WithTurns(ctx context.Context, turns chan struct{}) context.Context {
	return context.WithValue(ctx, turnsKey{}, turns)
}

// A Turn is one goroutine's claim to such a place. It is only for computing, and must be ended
// before any wait for a client or for memory. Where a connection has no turns, it keeps nobody waiting.
type Turn struct {
	ctx   context.Context
	turns chan struct{}
	held  bool
}

// TurnIn returns a turn, not yet taken, for work on a connection.
func TurnIn(ctx context.Context) Turn {
	turns, _ := ctx.Value(turnsKey{}).(chan struct{})
	return Turn{ctx: ctx, turns: turns}
}

// Try reports whether the work may go on without waiting.
func (t *Turn) Try() bool {
	if t.turns == nil || t.held {
		return true
	}
	select {
	case t.turns <- struct{}{}:
		t.held = true
	default:
	}
	return t.held
}

// Take waits until the work may go on, or its context ends.
func (t *Turn) Take() error {
	if t.Try() {
		return nil
	}
	select {
	case t.turns <- struct{}{}:
		t.held = true
		return nil
	case <-t.ctx.Done():
		return t.ctx.Err()
	}
}

// End gives the place up, if it is held.
func (t *Turn) End() {
	if t.held {
		t.held = false
		<-t.turns
	}
}
