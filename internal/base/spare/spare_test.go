package spare

import (
	"math/rand/v2"
	"sync"
	"testing"
)

type object struct {
	Bundle[object]
	owned, used bool
}

func TestEachObjectHasOneOwnerAndIsUsedAgain(t *testing.T) {
	var pool Pool[object, *object]
	var work sync.WaitGroup
	passed := make(chan []*object, 4)
	for range 4 {
		work.Go(func() {
			reused := 0
			for range 2000 {
				n := rand.IntN(3 * most)
				list := append(pool.Take(nil, n), pool.One())
				for _, o := range list {
					if o.owned || len(o.others) > 0 || len(list) != n+1 {
						t.Errorf("asked for %d and got %d, among them %+v", n+1, len(list), *o)
					} else if o.used {
						reused++
					}
					o.owned, o.used = true, true
				}
				passed <- list
				list = <-passed
				for _, o := range list {
					o.owned = false
				}
				pool.Put(list...)
			}
			if reused == 0 {
				t.Error("nothing was used again")
			}
		})
	}
	work.Wait()
}
