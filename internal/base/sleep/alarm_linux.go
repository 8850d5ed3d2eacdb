package ledger

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// alarm sleeps precisely. When the process is idle, time.Sleep waits in epoll,
// whose timeout is in whole milliseconds; a timerfd ends that wait on time.
type alarm struct {
	fd    int
	timer *os.File // nil if there is no timerfd to be had
}

func newAlarm() alarm {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return alarm{}
	}
	return alarm{fd, os.NewFile(uintptr(fd), "timerfd")}
}

func (a alarm) sleep(d time.Duration) {
	if a.timer != nil && unix.TimerfdSettime(a.fd, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d))}, nil) == nil {
		var expirations [8]byte
		if _, err := a.timer.Read(expirations[:]); err == nil {
			return
		}
	}
	time.Sleep(d)
}

func (a alarm) close() { a.timer.Close() }
