package store

import (
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/settings"
)

func TestLongScansWaitForAPlaceOnlyBesideWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newStepped(t, func(s *settings.Settings) { s.NodeMemory, s.LogMaxBytes = 256<<20, 64<<20 })
		s := c.stores[0]
		for i := range 1000 {
			if !c.ask(put("k"+strconv.Itoa(i), strings.Repeat("v", 100))) {
				t.Fatal("a put failed")
			}
		}
		others := make([]scanTurn, len(s.workers))
		for i := range others {
			others[i].scanTurns = &s.scans.turns
			others[i].next()
		}
		scan := func(limit uint32) (served chan struct{}) {
			served = make(chan struct{})
			read := &seampb.Read{Mode: seampb.Read_AT, Shape: seampb.Read_SCAN, Timestamp: s.Replicas()[0].Closed, Limit: limit}
			c.runTasks()
			s.Submit([]*seampb.Request{{Read: read}}, responder(func(*seampb.Response) { close(served) }))
			go c.tasks[0]()
			c.tasks = c.tasks[1:]
			synctest.Wait()
			return served
		}
		<-scan(100)
		long := scan(0)
		select {
		case <-long:
			t.Error("a long scan has run though all the places were taken")
		default:
		}
		others[0].end()
		<-long

		others[0].next()
		c.run(time.Second)
		<-scan(0)
	})
}
