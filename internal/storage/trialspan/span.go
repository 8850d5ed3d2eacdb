// Package trialspan notes when the disk's users were at work.
package trialspan

import (
	"bufio"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

var mu sync.Mutex
var out = func() *bufio.Writer {
	if dir := os.Getenv("SEAM_TRIAL_OUT"); dir != "" && len(os.Args) > 1 && os.Args[1] == "start" {
		f, _ := os.Create(fmt.Sprint(dir, "/", os.Getpid(), ".spans"))
		return bufio.NewWriterSize(f, 64<<10)
	}
	return nil
}()

// Note takes a kind of work that began at a time and has just ended.
func Note(kind string, began time.Time) {
	if out != nil {
		took := time.Since(began)
		mu.Lock()
		fmt.Fprintln(out, kind, began.UnixMicro(), took.Microseconds())
		mu.Unlock()
	}
}

// On is set once the load has ended.
var On atomic.Bool

// Way changes every eight seconds.
func Way() int64 {
	if !On.Load() {
		return 0
	}
	return time.Now().Unix() / 8 % 3
}

var next time.Time

// Pace spaces a node's pieces.
func Pace() {
	mu.Lock()
	if time.Until(next) < -time.Millisecond {
		next = time.Now()
	}
	at := next
	next = next.Add(1300 * time.Microsecond)
	mu.Unlock()
	time.Sleep(time.Until(at))
}
