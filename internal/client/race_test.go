//go:build race

package client

import "runtime"

// Under package synctest, Go 1.26 runs a timer that is already due on its caller's thread, but with the
// one context that the race detector has for all timers. Two threads that do so at once crash the detector.
func init() { runtime.GOMAXPROCS(1) }
