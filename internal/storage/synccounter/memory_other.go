//go:build !linux

package synccounter

func inMemory(int) bool { return false }
