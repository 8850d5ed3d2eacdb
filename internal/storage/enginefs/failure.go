package enginefs

import (
	"runtime"
	"strings"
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
	// badCut is set once a read has failed while Pebble was cutting a table.
	badCut atomic.Bool
	// patches is set by Rebuild.
	patches atomic.Pointer[patches]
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

// Met is Set for the error of reading a table. Such a read changes nothing, and its caller is told,
// unless it is for a cut.
func (f *Failure) Met(err error) error {
	if err != nil && excising() {
		defer f.badCut.Store(true)
		return f.Set(err)
	}
	if report := f.damaged.Load(); report != nil && pebble.IsCorruptionError(err) {
		(*report)(err)
		return err
	}
	return f.Set(err)
}

// Outlived tells of damage that the engine has made up for.
func (f *Failure) Outlived(err error) {
	if report := f.damaged.Load(); report != nil {
		(*report)(err)
	}
}

// excising reports whether Pebble is seeking what a cut leaves of a table. That is the one read whose error Pebble
// takes for the end of the data: it would drop the sound keys on that side of the cut, so the engine must fail before
// its manifest says so. A cut may be put off until a flush or the next start, so only the stack can tell.
// Its other reads return their errors, and the flush of a run must outlive those.
func excising() bool {
	var callers [128]uintptr
	frames := runtime.CallersFrames(callers[:runtime.Callers(0, callers[:])])
	for {
		frame, more := frames.Next()
		found := strings.HasSuffix(frame.Function, ".determineLeftTableBounds") || strings.HasSuffix(frame.Function, ".determineRightTableBounds")
		if found || !more {
			return found
		}
	}
}

// Incomplete returns the failure if Pebble may have dropped sound keys, which it can do only in memory.
// A reader must ask after it has taken its tables.
func (f *Failure) Incomplete() error {
	if f.badCut.Load() {
		return f.Err()
	}
	return nil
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
