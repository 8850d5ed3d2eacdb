//go:build !linux

package ledger

import "time"

// alarm sleeps as precisely as the runtime's timers do.
type alarm struct{}

func newAlarm() alarm { return alarm{} }

func (alarm) sleep(d time.Duration) { time.Sleep(d) }

func (alarm) close() {}
