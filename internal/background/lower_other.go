//go:build !linux

package background

const canLower = false

func lower()             {}
func onMainThread() bool { return false }
