package admin

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/membership/inquiry"
)

// A store that cannot leave by itself is declared gone, once its ranges can do without it.

// DeclareGone records that a node which is down will never return, unless a range needs it.
func (c *Client) DeclareGone(ctx context.Context, node *seampb.NodeStatus) error {
	if node.State == seampb.NodeStatus_GONE {
		return nil
	}
	// The first round tells nobody, so that a refusal gets in no other operator's way.
	if _, _, err := c.mayDeclareGone(ctx, node.Store, 0); err != nil {
		return err
	}
	// The answers age, and a store that restarts forgets what it was told, so each try has its own.
	return untilMissed(ctx, func() error {
		status, canvass, err := c.mayDeclareGone(ctx, node.Store, node.Store)
		if err != nil {
			return err
		}
		if err := c.writeOff(ctx, node.Store, status, canvass); err != nil {
			return err
		}
		first := &seampb.RemoveRequest{Store: node.Store, Force: true, Known: known(status), WrittenOff: canvass.WrittenOff()}
		if err := c.markAt(ctx, recorder(status, canvass), first); err != nil {
			return err
		}
		if err := c.spreadMark(ctx, status, &seampb.RemoveRequest{Store: node.Store, Force: true, Known: known(status)}); err != nil {
			return fmt.Errorf("the store is declared gone, but not every node has recorded that yet: %w", err)
		}
		return nil
	})
}

// AwaitDropped waits until no range counts on a node that was declared gone. If it gives up, it returns what it was waiting for.
func (c *Client) AwaitDropped(ctx context.Context, node *seampb.NodeStatus) (waiting error) {
	ctx, cancel := context.WithTimeout(ctx, droppedWithin)
	defer cancel()
	for {
		tiling, canvass, err := c.inquire(ctx, new(seampb.InspectRequest))
		if err == nil {
			err = inquiry.AllDropped(node.Store, tiling, canvass)
		}
		if err == nil {
			return nil
		}
		if waiting == nil || ctx.Err() == nil {
			waiting = err
		}
		if !sleep.For(ctx, pollEvery) {
			return waiting
		}
	}
}

// writeOff has the nodes that answered record for good that a store is about to be gone, and fails unless most voters of
// every range have. Any later removal must ask one of those, and so hears of this one though all that have its mark are silent.
func (c *Client) writeOff(ctx context.Context, store uint64, status *seampb.StatusResponse, canvass *inquiry.Canvass) error {
	record := func(addr string, force bool) error {
		return c.markAt(ctx, addr, &seampb.RemoveRequest{Store: store, WriteOff: true, Force: force, WrittenOff: canvass.WrittenOff()})
	}
	// The node that may refuse the mark is asked first, so that a refusal leaves nothing behind.
	first := recorder(status, canvass)
	if err := record(first, true); err != nil {
		return err
	}
	failures := make([]error, len(canvass.Nodes))
	var wg sync.WaitGroup
	for i, n := range canvass.Nodes {
		if canvass.Answers[n.Store] != nil && n.Addr != first {
			wg.Go(func() { failures[i] = record(n.Addr, false) })
		}
	}
	wg.Wait()
	recorded, failure := map[uint64]bool{}, errors.New("some range has moved to the others")
	for i, err := range failures {
		if Code(err) == codes.Aborted {
			return err
		} else if n := canvass.Nodes[i]; err != nil {
			failure = err
		} else {
			recorded[n.Store] = canvass.Answers[n.Store] != nil
		}
	}
	if !c.areMostVoters(ctx, store, recorded) {
		return fmt.Errorf("too few nodes have recorded the removal, so repeat it or --cancel it: %w", failure)
	}
	return nil
}

// areMostVoters reports whether some stores are most voters of every range, without another. It asks
// afresh, since a range may have moved to the rest while those were recording the write-off.
func (c *Client) areMostVoters(ctx context.Context, without uint64, stores map[uint64]bool) bool {
	left := func(n *seampb.NodeStatus) bool {
		return !stores[n.Store] && n.Store != without && n.State != seampb.NodeStatus_GONE
	}
	for began := time.Now(); ; sleep.For(ctx, pollEvery) {
		status, err := c.Status(ctx)
		if err != nil {
			return false
		} else if !slices.ContainsFunc(slices.Concat(status.Nodes, status.Departed), left) {
			return true
		}
		canvass, err := c.canvass(ctx, status, new(seampb.InspectRequest))
		if err != nil {
			return false
		}
		maps.DeleteFunc(canvass.Answers, func(store uint64, _ *seampb.InspectResponse) bool { return !stores[store] })
		if most := inquiry.MayDeclareGone(without, canvass) == nil; most || time.Since(began) > answerWithin {
			return most
		}
	}
}

// recorder returns the node that is to check a forced removal and record it first. It must have been told of the write-off.
func recorder(status *seampb.StatusResponse, canvass *inquiry.Canvass) string {
	store := status.Store
	for _, n := range status.Nodes {
		if canvass.Answers[store] == nil {
			store = n.Store
		}
	}
	return Addr(status, store)
}

// mayDeclareGone asks a few times, since a store may answer in the midst of a split. It
// returns the status that lists the nodes which it asked. Those that answered are live in it, as the endpoint may be cut off.
func (c *Client) mayDeclareGone(ctx context.Context, store, writeOff uint64) (*seampb.StatusResponse, *inquiry.Canvass, error) {
	for began := time.Now(); ; sleep.For(ctx, pollEvery) {
		status, err := c.Status(ctx)
		if err != nil {
			return nil, nil, err
		}
		canvass, err := c.canvass(ctx, status, &seampb.InspectRequest{WriteOff: writeOff})
		if err != nil {
			return nil, nil, err
		}
		if err = inquiry.MayDeclareGone(store, canvass); err == nil || time.Since(began) > silentWithin {
			for _, n := range status.Nodes {
				if canvass.Answers[n.Store] != nil {
					n.State = seampb.NodeStatus_LIVE
				}
			}
			return status, canvass, err
		}
	}
}

// untilMissed gives a node time to notice that a store has stopped. It also tries again, however late, if the answers were out of date.
func untilMissed(ctx context.Context, mark func() error) error {
	for began := time.Now(); ; sleep.For(ctx, pollEvery) {
		err := mark()
		if soon := Code(err) == codes.FailedPrecondition && time.Since(began) <= missedWithin; !soon && Code(err) != codes.Aborted {
			return err
		}
	}
}
