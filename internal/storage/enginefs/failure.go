package enginefs

import "sync/atomic"

// Failure is the first error that an engine could not survive. It lasts until the engine is opened again.
type Failure struct {
	err    atomic.Pointer[error]
	done   chan struct{}
	report func(error)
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
