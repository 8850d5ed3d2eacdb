package client

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

// Every range has split behind the client's back. No new half answers until all of them have been asked.
func TestCountAsksForTheHalvesOfSplitRangesTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const ranges = 8
		f := newFake(t, 3)
		f.locked(func() {
			for i := range ranges {
				f.split(fmt.Sprint(i))
				f.put(fmt.Sprint(i, "a"), []byte("v"))
				f.put(fmt.Sprint(i, "z"), []byte("v"))
			}
		})
		c := f.warm(Config{})
		if _, _, err := c.Count(testContext(t), []byte("0"), []byte("9"), Snapshot()); err != nil {
			t.Fatal(err)
		}
		asked := map[string]bool{}
		f.locked(func() {
			for i := range ranges {
				f.split(fmt.Sprint(i, "m"))
			}
		})
		f.play(func(_ *fakeNode, req *seampb.Request) *seampb.Response {
			if key := req.Key(); len(key) == 2 && key[1] == 'm' {
				if asked[string(key)] = true; len(asked) < ranges {
					return failure(seampb.Error_OVERLOADED)
				}
			}
			return nil
		})
		if n, _, err := c.Count(briefly(t, 5*time.Second), []byte("0"), []byte("9"), Snapshot()); n != 2*ranges || err != nil {
			t.Errorf("it asked %d of the new ranges, and counted %d: %v", len(asked), n, err)
		}
	})
}
