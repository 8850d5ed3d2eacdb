package chaos

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/internal/testing/checker"
)

// api is one way to reach the cluster.
type api interface {
	// name is an operation's Via.
	name() string
	// send carries out op, and fills in its outcome and its answer.
	send(ctx context.Context, op *checker.Op) error
	io.Closer
}

// recorder writes down every operation, on one monotonic clock.
type recorder struct {
	began  time.Time
	log    io.Writer
	serial atomic.Int64

	mu     sync.Mutex
	ops    []*checker.Op
	faults []checker.Fault
}

func (r *recorder) now() time.Duration { return time.Since(r.began) }

// do sends an operation and records it.
func (r *recorder) do(ctx context.Context, via api, timeout time.Duration, op checker.Op) *checker.Op {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	op.If, op.Then, op.Else = slices.Clone(op.If), slices.Clone(op.Then), slices.Clone(op.Else) // which take the answer
	op.Via, op.Outcome, op.Call = via.name(), checker.OK, r.now()
	err := via.send(ctx, &op)
	op.Return = r.now()
	if err != nil {
		op.Err = err.Error()
		if op.IsRead() {
			op.Outcome = checker.Failed
		} else if op.Outcome == checker.OK {
			op.Outcome = checker.Unknown
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.ops = append(r.ops, &op)
	return &op
}

// note records a fault or a step of a script, and shows it.
func (r *recorder) note(format string, args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f := checker.Fault{At: r.now(), What: fmt.Sprintf(format, args...)}
	r.faults = append(r.faults, f)
	fmt.Fprintf(r.log, "%8.2fs  %s\n", f.At.Seconds(), f.What)
}

// since returns the operations that began at or after t and have ended.
func (r *recorder) since(t time.Duration) []*checker.Op {
	r.mu.Lock()
	defer r.mu.Unlock()
	var ops []*checker.Op
	for _, op := range r.ops {
		if op.Call >= t {
			ops = append(ops, op)
		}
	}
	return ops
}

// newLabel names a value that has never been written. A history holds labels,
// such as "v17x200", in place of the bytes that they stand for.
func (r *recorder) newLabel(size int) string {
	return fmt.Sprintf("v%dx%d", r.serial.Add(1), size)
}

const noisyFrom = 32 << 10

// expand returns the value that a label stands for: the label and a space, over
// and over, up to the size that it names. A value that is meant to fill disks
// has them once, and then noise, which no compression shrinks.
func expand(label string) string {
	_, digits, _ := strings.Cut(label, "x")
	size, err := strconv.ParseUint(digits, 10, 20)
	if err != nil {
		return label
	}
	if size >= noisyFrom {
		value := make([]byte, size)
		_, _ = rand.NewChaCha8(sha256.Sum256([]byte(label))).Read(value)
		copy(value, label+" ")
		return string(value)
	}
	return strings.Repeat(label+" ", int(size)/(len(label)+1)+1)
}

// newRow records a version. Its value becomes a label only if every byte is
// right; anything else but a counter is then a value that nobody wrote.
func newRow(key, value []byte, ts int64) checker.Row {
	row := checker.Row{Key: string(key), Value: string(value), TS: ts}
	if label, _, _ := strings.Cut(row.Value, " "); expand(label) == row.Value {
		row.Value = strings.Clone(label)
	}
	return row
}
