package sleep

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// An Alarm sleeps precisely. When the process is idle, time.Sleep waits in epoll,
// whose timeout is in whole milliseconds; a timerfd ends that wait on time.
type Alarm struct {
	fd    int
	timer *os.File // nil if there is no timerfd to be had
}

// NewAlarm returns an alarm, which must be closed.
func NewAlarm() Alarm {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return Alarm{}
	}
	return Alarm{fd, os.NewFile(uintptr(fd), "timerfd")}
}

// Sleep waits for d.
func (a Alarm) Sleep(d time.Duration) {
	if a.timer != nil && unix.TimerfdSettime(a.fd, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d))}, nil) == nil {
		var expirations [8]byte
		if _, err := a.timer.Read(expirations[:]); err == nil {
			return
		}
	}
	time.Sleep(d)
}

// Close frees the alarm.
func (a Alarm) Close() { a.timer.Close() }
