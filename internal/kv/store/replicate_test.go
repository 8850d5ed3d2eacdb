package store

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/kv/wire"
)

func TestDeafFollowerIsSentLittleAndCatchesUpFromTheLog(t *testing.T) {
	t.Parallel()
	const writes, size = 16, 900 << 10
	for _, fate := range []string{"lost", "late", "reversed"} {
		t.Run(fate, func(t *testing.T) {
			c := newStepped(t)
			c.run(2 * time.Second)
			for _, s := range c.stores {
				s.env.Settings().LogMaxEntries, s.env.Settings().LogMaxBytes, s.env.Settings().NodeMemory = 1000, 1<<30, 1<<30
			}
			deaf, sent := c.stores[2], 0
			snapshots := c.info(deaf, 1).Snapshots
			var held []*wire.Batch
			c.tap = func(b *wire.Batch) {
				if b.To == deaf.ID() {
					held, sent, b.Messages = append(held, overTheWire(b)), sent+b.SizeVT(), nil
				}
			}
			for i := range writes {
				request := put("a", fmt.Sprint(i))
				if request.Write.Mutation.Value = make([]byte, size); !c.ask(request) {
					t.Fatalf("write %d was refused", i)
				}
			}
			if sent > writes*size/2 {
				t.Errorf("%d bytes were sent with no answer", sent)
			}
			c.tap = func(*wire.Batch) {}
			switch fate {
			case "lost":
				held = nil
			case "reversed":
				slices.Reverse(held)
			}
			for _, b := range held {
				c.send(b)
			}
			applied := c.info(c.stores[0], 1).Applied
			if !c.runUntil(5*time.Second, func() bool { return c.info(deaf, 1).Applied >= applied }) || c.info(deaf, 1).Snapshots != snapshots {
				t.Errorf("the leader has applied %d, and the follower is %v", applied, c.info(deaf, 1))
			}
		})
	}
}
