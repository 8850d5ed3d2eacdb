//go:build !linux

package sleep

import "time"

// An Alarm sleeps as precisely as the runtime's timers do.
type Alarm struct{}

// NewAlarm returns an alarm, which must be closed.
func NewAlarm() Alarm { return Alarm{} }

// Sleep waits for d.
func (Alarm) Sleep(d time.Duration) { time.Sleep(d) }

// Close frees the alarm.
func (Alarm) Close() {}
