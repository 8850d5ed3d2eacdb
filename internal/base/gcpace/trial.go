package gcpace

import (
	"os"
	"runtime/debug"
	"strconv"
	"time"

	"github.com/seamkv/seam/internal/base/trial"
)

func Trial() {
	n, err := strconv.Atoi(os.Getenv("NODE"))
	for was := trial.K[20+n]; err == nil; time.Sleep(10 * time.Millisecond) {
		k := trial.K[20+n]
		if k == was {
			continue
		}
		switch was = k; k {
		case 1:
			old := debug.SetGCPercent(1)
			large.Store(new([64 << 10]byte))
			debug.SetGCPercent(old)
		}
	}
}
