package steps

import (
	"fmt"
	"testing"
)

// BenchmarkCheck is of a step with a thousand parts and as many locks.
func BenchmarkCheck(b *testing.B) {
	var parts, locks []byte
	for i := range 1000 {
		e := Extent{Key: fmt.Appendf(nil, "transfers/0123456789abcdef/account/%09d", i)}
		change := AppendChange(nil, Change{Kind: Put, Timestamp: 1 << 20, Value: []byte("10000"), Writes: 1})
		parts, locks = AppendPart(parts, Part{Extent: e, Grant: 1, Through: 1 << 20, Changes: change}), AppendLock(locks, Lock{Extent: e})
	}
	for b.Loop() {
		if CheckLocks(locks) != nil || checkParts(parts) != nil || Latest(parts) != 1<<20 {
			b.Fatal("the step was misread")
		}
	}
}
