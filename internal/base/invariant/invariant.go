// Package invariant stops the process at a bug, before the bug can give a wrong answer or reach the disk.
//
// There are two kinds of check. One that is always on costs a comparison, and depends only on the process's own logic:
// no request, message or damaged file can fail it, since those are faults to handle. Any other goes under [Thorough].
package invariant

import "fmt"

// Check panics unless ok. It names what has gone wrong, and the rule that forbids it.
func Check(ok bool, what string) {
	if !ok {
		Broken("%s", what)
	}
}

// Broken is for a failed check whose message takes work to make.
func Broken(format string, args ...any) {
	panic("broken invariant: " + fmt.Sprintf(format, args...))
}

// Poison overwrites memory that is to be used again, in a thorough build. Whoever still reads it then gets nothing that could be right.
func Poison(memory []byte) {
	if Thorough {
		for i := range memory {
			memory[i] = 0xdb
		}
	}
}
