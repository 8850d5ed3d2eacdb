//go:build !linux

package yield

func core() {}
