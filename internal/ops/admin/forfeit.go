package admin

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/sleep"
)

// ErrNodeAway is the refusal to give up writes behind a node's back. It would be left out of the new lineage.
var ErrNodeAway = errors.New(`every node must be up before writes are given up. Bring it back, or declare it gone ` +
	`with "seam node remove --force", or with "seam range recover" if that is refused`)

// forfeit gives the node at addr an operator's word to go on without what old disks have lost. That can divide
// transactions as a recovery does, so it is one, in which no store is lost and every range gets a gap.
//
// The lineage comes first. So no range goes on by the word under a leader that does not know of
// the gap, even if the command is interrupted.
func (c *Client) forfeit(ctx context.Context, addr string) (*seampb.InitResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, recoverTimeout)
	defer cancel()
	status, err := call(c, addr, func(conn *grpc.ClientConn) (*seampb.StatusResponse, error) {
		return seampb.NewAdminClient(conn).Status(ctx, &seampb.StatusRequest{})
	})
	if err != nil {
		return nil, err
	}
	r := &recovery{Client: &Client{c.pool, &side{status.Cluster, status.Lineage}}}
	if err := r.gather(ctx, status); err != nil {
		return nil, fmt.Errorf("nothing was changed: %w", err)
	}
	lineage, err := r.beginLineage(ctx, status, nil, seampb.ForfeitID(r.now()))
	if err != nil {
		return nil, err
	}
	// The stores have restarted, and take a moment to find that they still wait.
	for began := time.Now(); ; {
		resp, err := c.initAt(ctx, addr, &seampb.InitRequest{Force: true, Lineage: lineage})
		switch code := Code(err); {
		case resp.GetNeedsForfeit():
			return nil, errors.New("the node is in another lineage than the command began, so it gave up nothing: run it again")
		case code != codes.Unavailable && code != codes.AlreadyExists:
			return resp, err
		case time.Since(began) > missedWithin || !sleep.For(ctx, pollEvery):
			return nil, fmt.Errorf(`the node has not taken the word, so run the command again if "seam status" still asks for it: %v`, err)
		}
	}
}

// gather makes sure that all the stores answer and are one cluster, and reads their clocks.
func (r *recovery) gather(ctx context.Context, status *seampb.StatusResponse) error {
	canvass, err := r.canvass(ctx, status, &seampb.InspectRequest{Brief: true})
	if err != nil {
		return err
	}
	for _, store := range survivors(status, nil) {
		if canvass.Answers[store] == nil {
			return fmt.Errorf("store %d (%s) does not answer, and %w", store, Addr(status, store), ErrNodeAway)
		}
	}
	if err := r.awaitAgreement(ctx, status, nil); err != nil {
		return err
	}
	return r.readClocks(ctx, status)
}
