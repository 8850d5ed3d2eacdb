// Package trialspan notes when the disk's users were at work.
package trialspan

import (
	"bufio"
	"fmt"
	"os"
	"sync"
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
