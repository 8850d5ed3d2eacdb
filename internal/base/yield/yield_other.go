//go:build !linux

package yield

import "runtime"

func core() { runtime.Gosched() }
