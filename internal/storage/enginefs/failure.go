package enginefs

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// Failure is the first error that an engine could not survive. It lasts until the engine is opened again.
type Failure struct {
	err    atomic.Pointer[error]
	done   chan struct{}
	report func(error)
	// damaged, if it is set, is told of bad tables in place of report.
	damaged atomic.Pointer[func(error)]
}

// NewFailure calls report once, from whichever goroutine meets the error.
func NewFailure(report func(error)) *Failure {
	return &Failure{done: make(chan struct{}), report: report}
}

// Set fails the engine, unless err is nil. It returns err.
func (f *Failure) Set(err error) error {
	if err != nil && f.err.CompareAndSwap(nil, new(err)) {
		close(f.done)
		f.report(err)
	}
	return err
}

// Survive has the engine go on from now on when a table is found damaged, and tells report each time.
func (f *Failure) Survive(report func(error)) { f.damaged.Store(&report) }

// Met is Set for the error of reading a table. Such a read changes nothing, and its caller is told.
func (f *Failure) Met(err error) error {
	if report := f.damaged.Load(); report != nil && pebble.IsCorruptionError(err) {
		(*report)(err)
		return err
	}
	return f.Set(err)
}

// Err returns nil until the engine has failed.
func (f *Failure) Err() error {
	if err := f.err.Load(); err != nil {
		return *err
	}
	return nil
}

// Done is closed when the engine fails.
func (f *Failure) Done() <-chan struct{} { return f.done }

// Try runs op unless the engine has failed, and fails it if op does.
func (f *Failure) Try(op func() error) {
	if f.Err() == nil {
		_ = f.Set(op())
	}
}
